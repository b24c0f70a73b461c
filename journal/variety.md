# Different machines from one pool

## Problem

All addresses had four CPUs, 8 GB, the same disk use and no user, so two logins showed a fleet of clones. A full machine belongs to one persona,
so a persona for each variant would divide the scarce pool. Editing recorded values aborted handoffs, because the slot did not follow.

## Decisions

**Derive, and record nothing.** The persona still records the default machine. Hardware and users are functions of the host name, like load and
memory use, and the binding has one flag. Seven recorded replies are converted (`profile/hardware.go`), and a test compares them with a slot.
The CPUs are all of one generation, because another vendor would need its own flags, caches and vulnerabilities.

**Users and bait are deltas.** Emulators and slots already apply the same operations with the same result, so both get one list at their start.
Learning each role was rejected: every edit would need a learner, and the role would belong to a persona instead of an address.
`/opt` and `/srv` were tried and removed. A write copies them to the overlay's upper layer, after which `ls -l /` differs from the emulator's.

**The role travels with each open,** about 1 KB for a shipped one. Full hosts and guests then need no persona, and an archive has the seed of a
database that starts later. It is not part of the session's binding, which goes to standbys and to the visit's owners.

**A seed has a database of its own.** The emulator adds its name to the recorded lists, and escalates any use of a table there.

**`/sys/devices/system`** is in the image once for each number of CPUs, and the binding mounts one. The first version unmounted the previous one.
An unmount waits for an RCU grace period, so mounts were then stacked. That [showed earlier visits](bugs/fleet-7.md), and the reset now unmounts.

## Results

400 addresses of one lab showed 400 combinations of hardware, disk use and users, and all 72 of CPU count, model and memory.
In that lab, on a machine with a load average near 200, 393 of 400 sessions were handed off after they had read those values and the bait.
The other seven reached the hold timeout of 5 s, in two bursts. None diverged.

`BenchmarkVariety`, on eight cores of that busy AMD EPYC VM, in CPU milliseconds for a slot that replays one command and is reset:

| Version | Without variety | With a new address and role each time |
|---|---|---|
| Unmounting | 9.0, 10.6, 8.5 | 11.5, 12.3, 10.6 |
| Stacked mounts, and no wait for the guest | 10.5, 9.4, 8.5 | 12.5, 11.4, 11.3 |

So variety adds about 2 ms to a replay, and those cores showed no gain from stacking. [Its cost at the peak](one-machine.md#cost-of-the-fleets-features-at-the-peak) was measured later, with the other features.
