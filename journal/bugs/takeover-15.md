# takeover-15: with two switches a flow gets two owners, and answered commands leave the log

State: fixed

Found by an independent tester (a model), as takeover-15. The path from a proxy to a switch that no longer carried
its flows failed for 3 s. Answered commands were missing from the log, and their clients hung.

**Cause.** The fence existed only on the switch that reported the loss. The proxy went on acknowledging through the other one after
the backup had read the log, and the backup's records voided those.

**Fix.** Unless the process has exited, the backup claims each flow on every other switch and then reads the log again. A claim creates
a missing entry, so a later route change cannot reach the former owner. If the owner's heartbeats still arrive, the backup first asks it
which flows another switch carries, and leaves those alone. No loss is recorded for a proxy that another switch reaches.

**The same mistake elsewhere.** A backup repeated its claim for 30 s, so a restarted switch, which has no fence, could grant it after the owner had
resumed. A takeover's claim now needs the fence (`TestTakeoverClaimNeedsTheFence`). This was found by reading.

**Not chosen.** Naming the switch in the checkpoint is unsafe alone, since a route can change after it. A fence at the capture nodes needs no switch,
but a batch mixes sessions, and the fence would have to survive a node's restart.

**Cost.** With several switches, the takeover of a paused or cut-off proxy reads the log twice. While a switch is down, its sessions are reset
instead of taken over. A killed proxy's are not affected. `flows` lists a flow that was taken over this way on every switch.

**Test.** `TestPartialPartitionLeavesOneOwner`. On 151484b it disconnects 10 sessions of 20 and moves the others.
