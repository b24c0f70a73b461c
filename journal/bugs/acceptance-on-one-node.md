# acceptance-on-one-node: the time of an accepted loss could stay on one capture node

State: fixed

Found by CI at a load average of 300, as a failure of `TestAcceptanceOutlastsItsNodes`. It is the remainder of [accepted-loss-mark](accepted-loss-mark.md).

- **Effect:** After `capture accept-loss` and the replacement of the first node's disk, transcripts no longer marked an end that the loss may have taken.
- **Cause:** `accept-loss` asks the nodes in turn, and a node sets its `AcceptanceTime` only if it still has a loss. The first node announces its release without that time.
  If the announcement came before the command, the others had nothing to accept, and asked for no status that would have carried the time.
- **Fix:** A node sends the time to its peers, which save it, before it confirms. One that is down gets it when it catches up. Each announcement and status that has a release has the time too, in case the node fails before that (`TestAnnouncedReleaseCarriesItsAcceptance`).
- **Test:** `TestAcceptanceIsOnEveryNodeBeforeItIsConfirmed` failed 18 of 20 runs without the fix, and the first test 1 of 20. Both passed 40 of 40 with it.
- **Cost:** One request to each peer, for each node that the command asks.
