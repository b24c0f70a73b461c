# Faults, waves and a soak at the limits

A model that wrote the fixes of [limits-7](bugs/limits-7.md), [admission-blind](bugs/admission-blind.md) and [unread-output](bugs/unread-output.md) made these runs, with the shipped timeouts.
The overloads had six cores of a 32-core AMD EPYC VM. **Other work kept that machine at a load average of 100 to 290**, and in one sample its hypervisor withheld a fifth of those cores. Each row is one run.

## A proxy fails in an overload

The scripts of `peak.yaml` with a ramp of 15 s and three proxies. One was killed, one paused for 12 s and one cut off for 10 s. In the last two rows one was also stopped.

| Scale | Stated exchanges served | Logged-in sessions reset | Logged-in clients that waited 10 s | Admitted handshakes that timed out |
|---|---|---|---|---|
| 0.06 | 93% | 0 | 1 | 21, before the [second version](bugs/paused-handshake.md) of the early eviction |
| 0.085 | 48% | 0 | 0 | Some of 101 timeouts during the faults |
| 0.11 | 37% | 0 | **Over 200** | About 40 |

- At 0.085, `health` reported the overload from 14 s on, and was ready 9 s after the load fell. Nine Modbus clients left after their 2 s. The checker found no violation once it was told of the stop, which closes handshakes.
- The one client at 0.06 had run 770 commands in a terminal on an emulator. A takeover replays those one by one. Two sessions with 1,400 and 1,600 exchanges in all stalled for 9.7 and 4.7 s.
- At 0.11 the proxies were silent for up to 0.8 s without any fault. One standby needed 5 s to adopt 416 sessions, and another 11 s for 574. That is the remainder of [overload-1](bugs/overload-1.md).
- A paused proxy's handshakes were reset after 7 s, so a client that had already waited 3 s for admission timed out.
- Full hosts took 40 to 50% of the CPU time, for about 60 handoffs. Shedding the replays of uploads is the next thing to try.

## A wave

`connection-wave.yaml` at scale 0.047, which is 0.25 for 32 cores. Nothing was refused, and nothing timed out.

| Condition | Sessions | Handoffs within 20 ms; 150 ms |
|---|---|---|
| Plain | 9,706 | 91%; 100% |
| Each node stops for 30 ms of every 100 | 9,061 | 33%; 100% |
| The same beside two busy loops with `nice -n 19`, at 7% of idle time | 8,588 | 5%; 78% |

## Visits without faults

`soak-visits.yaml --proxies 3 --agents 3 --resource-interval 30s --duration 2700s` ran on the shared cores. None of 66 resources grew, and none of 15,244 sessions failed. The slowest of 29,494 logins took 5.9 s, so [slot-start-1](bugs/slot-start-1.md) did not recur. A whole hour was not run.

## Earlier observations

| Observation | What was tried |
|---|---|
| Modbus timeouts and stalls at the peak | Reproduced, and explained by [peak-8](bugs/peak-8.md) |
| `nmap -sT -S` sent nine probes a second | Not reproduced: 300 ports took 0.1 s with `-S`, and 5,000 took 2.6 s without it |
| A handoff diverged in a flood | The overloads above were not searched for it. None had a false handoff |
| A slot's control call destroys it if the guest answers a second after its caller has left | Read again and left: a late reply needs a request number, and its effect would follow the caller's error |
| A slot's session ids grow with its visit's connections | Read and left: it is one id for each connection, until the slot ends |
| A split ballot stalls a session for ten minutes if its standby dies | Read and left: the owner cannot know whether the standby had won, so a shorter timeout only trades the stall for a reset |
| An adopted upload has no standby until its copy is complete | Not attempted. At scale 0.06, proxies warned of one to three sessions without a standby after each fault |
| Data after a reset, unjudged closes, stalls of healthy nodes, the hang of a deleted tunnel, a Telnet session's fork error, the guests' causes, an MSS of 20,480, growth with the number of nodes | Not attempted |
