# owner-disks: a visit started over when most of its owners lost their disks

State: fixed, with a limit

The manual had recorded this, and a model listed it as a known bug. With a single agent it took one fault.

- **Cause:** A single agent had no witnesses. Owners without files passed for a new deployment if they were a majority, although the third still had the visit. No other node kept anything.
- **Fix:** A single agent has two witnesses. An owner without files always catches up from the others. Each proxy caches the last records of its visits, and [returns them](../visit-owners.md#if-most-disks-are-lost) to an erased owner.
  The visit continues, or is refused if its blobs and its slot are gone too. Other visits are served.
- **Cost:** Up to 32 MiB in each proxy, and a wait of 3 s after such a loss. A new deployment serves the visits of an owner that has never started only after `return_ttl`.
- **Limit:** If the visit's last proxy has restarted too, or is cut off, no node knows the visit. Owners that all return with old disks cannot be told from a reboot, and wait for no proxy.
- **Test:** `TestVisitOfASingleAgentOutlivesTheDisksOfItsOwners`, `TestErasedMajorityWaitsForTheOwnerThatHasItsDisk`, `TestVisitOutlivesTheDisksOfAllItsOwners`, `TestOutdatedOwnerDoesNotRollBackAnErasedMajority`,
  `TestOnlyAVisitWhoseBlobsAreErasedIsRefused`. `TestKnownIssueOfErasedOwnersWhoseProxyHasRestarted` shows the limit.
