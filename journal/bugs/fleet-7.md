# fleet-7: a slot's mount table lists the CPU counts of other visits

State: fixed

- **Found by** an independent tester (a model).
- **Symptom:** `/proc/self/mountinfo` of a reused sandbox had up to 11 mounts on `/sys/devices/system`, one for each machine that it had shown to other attackers.
- **Cause:** each binding covered the previous mount, to avoid the wait of an unmount.
- **Fix:** a reset detaches the binding's mount, while no attacker waits. The table then depends only on the address, and a sandbox no longer ends after 32 mounts.
- **Cost:** one unmount for each reset of a sandbox that showed another count than the default. [Earlier runs](../variety.md#results) showed no difference in CPU time.
- **Test:** `TestResetSlotShowsTheMachineOfItsNextAddress`.
