# peak-7, late-vote: votes with too few decoys let a giveaway through

State: open

- **Found by** a model, in one run with 20,000 sessions under machine faults: 0.4% of the votes had fewer than three decoys, and nine sessions got an injected giveaway. Those cases were not read.
- **Causes, by reading:** a vote ends at the primary's clean reply, so voters that still replay are not reached, which is harmless. A proxy that counted as overloaded replaced no stalled voter, even once the primary's reply was rejected. Two voters on a lost or starved machine then left only the giveaway.
- **Fix, in part:** such a vote opens one substitute before its deadline. Other votes still shed theirs, so the added load follows the share of giveaways.
- **Not measured:** the effect at that size.
- **Left:** a substitute must replay the session within the deadline. A pinned session, and a visit with writes on a third-party decoy, have no voters. The brief's fallback to the primary covers these.
- **Test:** `TestOverloadAllowsOneSubstituteAgainstAGiveaway`.
