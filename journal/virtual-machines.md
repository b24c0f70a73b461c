# Virtual machines

## Problem

At cf83a1b a VM was one slot with a reset command. 60 stand-ins took 12% of 1,000 thirty-second visits a minute, and 28% of one-second visits beside 100 idle sessions. A reverted guest had a stale clock and one name, and under emulation no session moved within the shipped hold.

All figures are from a 32-core AMD EPYC VM without working KVM. Those of guests were taken at load averages of 30 to 130. **Nothing here has run under KVM.**

## The guest

| Option | Build | Boot | Reset |
|---|---|---|---|
| Debian with systemd | 99 s | 35 s | 0.7 s, `loadvm` |
| The slots' layer as a read-only disk, its kernel, `decoysplice` as process 1 (chosen) | 2 s after the slots' image | 7 s | 0.4 to 1.4 s at moderate load, up to 10 s at a load of 250 |

A reset starts a new QEMU that loads saved memory, so a compromised QEMU ends too. Each open carries the time and entropy: a frame of its own could arrive after the open. Through a real libvirtd, the exported domain served 8.7 s after a restart; that was checked once, and the automated test uses libvirt's test driver. The drop-in for the agent's unit has not been run under systemd.

Learning the persona dominates `lab up --vms 2`. It took 90 s, and 416 s after the learner gained its survey. The first guess was page table isolation; a CPU model without it gave no visible gain. The likely cause was address randomization, with which QEMU translates each library again for each process. With `norandmaps`, `mitigations=off` and `init_on_alloc=0`, the recording step fell from 249 s to 54 s, in one run each at a load of about 125. The three were not measured apart, and apply only under emulation.

## A whole VM for one visit

Two ways to give it an identity were built.

- **A sandbox without restrictions in the bundled guest.** Root is real, and PIDs, temporary names, uptime and `/proc` come from the same code as in slots, so both kinds share a persona. 40 of 40 varied sessions were right (`go test ./test/vm -run TestGuests -sessions 40`).
- **A script through the operator's sshd** (`set_identity`). It needs two logins and a restart of sshd: 8 to 15 s on an emulated Debian 13 with systemd. PIDs and temporary names are only translated. It is off by default because it rewrites `/etc` and the clock, and the examples attach an sshd of the lab's own machine. Learning Debian 13 with a coloured prompt this way took 8 min 41 s, with a reset for each session. `env`, `uptime`, `w`, `ps` and three listings differed, and escalate.

The agent connects from the attacker's address with `IP_TRANSPARENT`. A routing rule makes everything from that interface local, so replies arrive and still nothing is forwarded.

## The reserve

A quarter of the pool stays free, plus the leases of the last reset period. Speculation needs half of the pool clean.

| 60 stand-ins, 100 idle sessions, 1,000 visits a minute | Handed off | Trigger p50 | p99 |
|---|---|---|---|
| Whole (sshd, 0.7 s reset), 1 s visits, idle machine, two runs | 100%, 100% | 104, 105 ms | 123, 213 ms |
| The same at a load average of 40 to 136 | 100% | 364 ms | 3.5 s |
| The same at a load of up to 254, before sessions waited for a busy pool | 88.9% | 959 ms | 4.0 s |
| Slots, 30 s visits, idle machine, three runs | 100% each | 10 to 12 ms | 18 to 21 ms |

A third idle run of the first row was cut off after 200 s, without a result. The gain of waiting was not measured apart from the load. On a whole machine the trigger waits for an sshd login, so those handoffs are complete but not unnoticeable.

The first reserve had a bug that only varied sessions showed. With one slot a host, a saved upload always counted as an excess of minor state, so its own release reset it just before the visit's next connection. Minor state is now counted over the pool.

## Holds

A hold of 250 ms is about two opens and 40 commands of an ordinary machine, so a VM's hold grows by what these take beyond that. A term for the replay debt was rejected: it would turn a long transcript on a fast VM into a stall of 30 s. Other hosts are not measured, so that overload cannot lengthen their holds.

## Rules in detail

`go test ./test/vm -run '^$' -bench .` ran both loads of 1,000 against stand-ins on a 32-core AMD EPYC VM, with a reset of 0.7 s. All visits were handed off.

Without KVM, QEMU before 8.1 emulates all processors on one core. A VM with slots drains after three failed probes, 20 s apart.

The agent times opens and SSH commands on each VM. If two opens and 40 commands take over 250 ms, holds grow by the excess, up to 30 s.

An agent keeps a quarter of its whole machines free, and more as demand rises, by resetting followers and idle visits without writes. An idle visit with writes is reset only for a session that finds no free machine, or in a storm: once eight sessions take machines within the time of one reset. Speculation always leaves half of them clean. Without slots, a session waits up to 5 s for a busy pool.
