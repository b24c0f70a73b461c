# changes-1: `config apply` destroyed slots that had the only copy of a visit's writes

State: fixed

- **Found by:** the [test of random changes](../deployment-changes.md), which a model wrote.
- **How it showed:** after a `count` was added to a full decoy or its agent, which renames it, a visit that had just written was refused for good: "decoy full-3 does not list the slot".
- **Cause:** an agent destroys the slots of a decoy that leaves its inventory, or whose host gets another link. Nothing checked whether they had archives.
- **Fix:** `config apply` asks the agent first, and refuses with the decoy's name. If no slot is at risk, the same call keeps sessions off those decoys until the change is active.
- **Cost:** a full machine with connected visits, or a whole one with any, must be drained first, or its agent stopped. An agent that does not answer within 5 s counts as lost.
- **Tests:** `TestChangeThatWouldEndAConnectedVisitIsRefused`, `TestFenceNeedsNoOnlyCopyAndThenAdmitsNone`.
