# Packets and hops between proxy and decoy

## Problem

On separate VMs a packet costs about 100 µs of CPU, and a proxy exchanged 5,600 a second with remote cheap agents, for
270 exchanges and their uploads. Each message also woke an agent in both directions.

## Each change by itself

`peak.yaml` at scale 0.03, unpaced, with a ramp of 5 s and no burst or fault, counted for 15 s with `tcpdump` in the
agents' namespaces and `perf stat`. The lab has two front machines, so one of a proxy's two agents is local. The host was
a shared 32-core AMD EPYC guest at load averages of 32 to 55, so the counts mean more than the CPU times. Each row is
one run, except the second, and all figures are per second.

| Build | TCP packets, proxy to agent and back | Packets at full hosts | Agents' system calls | Agents' CPU, ms |
|---|---|---|---|---|
| cf83a1b | 2,621 | 1,079 | 10,102 | 276 |
| 13cb7cf | 655, 586 | 737, 747 | 4,606, 4,380 | 138, 150 |
| without the local primary | 1,038 | 755 | 5,716 | 178 |
| without the shortcut | 781 | 766 | 10,521 | 254 |
| without the shortcut and the Unix socket | 2,262 | 787 | 9,660 | 264 |
| without deferring followers' frames by 15 ms | 825 | 957 | 4,913 | 134 |
| without holding a follower's partial reply for 3 ms | 694 | 747 | 4,612 | 130 |
| without deferring closes by 50 ms | 644 | 772 | 4,647 | 163 |

The last two rows are close to the spread between runs. 13cb7cf also has other work, such as voters that rest between
risky inputs. The Unix socket alone saves TCP packets but hardly any CPU; it is there to pass the shortcut's descriptors.

`go test ./internal/node/proxy/pool -run '^$' -bench . -cpu 2` has proxy side, agent and host in one process. Three
alternating runs on an idle 32-core AMD EPYC guest:

| | Open and close, µs | Exchange, µs | Upload, MB/s |
|---|---|---|---|
| ba6a573 | 343, 379, 320 | 125, 119, 113 | 476, 417, 474 |
| Remote agent | 379, 372, 264 | 111, 137, 115 | 490, 529, 716 |
| Local agent | 283, 326, 279 | 55, 60, 55 | 702, 865, 815 |

An idle link had 13 packets a second and has 5, on that busy host, where utilization reports keep changing.

## Selection

Rendezvous hashing gives some agents several times the proxies of others when a subset is small, so agents are on a ring.
A proxy prefers two full agents, so that its frames share packets. That gain was not measured: the lab has only two.

Balancing by lease count was wrong. On VMs of one type, one ran at 6.6 of 8 cores and the others at 3.3 to 4.4, and nearly
all late handoffs were on it. The cost now includes the host's CPU utilization. Its weight of 2 comes from a static model,
not from a measurement.

Four detectors read the same open latency. One estimator now serves the hedge delay, the slow state and overload, and
one state ranks a host.

## Not built, or dropped

- **Kernel forwarding on full hosts.** DNAT needs IP forwarding on the agent's machine, which is now off as a second
  barrier for the time in which its rules are missing. A socket map needs `CAP_BPF`. Passing the proxy's socket to the host
  would give an untrusted process a socket in the agent's namespace, which it can connect elsewhere. All agents together
  now take 8% of the CPU of proxies, agents and host processes, and the hop takes about 60 µs with its TLS.
- **A 200 µs scheduler slice for agent and host.** Two processes that exchange a byte beside forking shells on four cores
  had a mean round trip of 0.30, 0.26 and 0.38 ms with it, and 0.17, 0.16 and 0.17 without.
- **Deferring the reply to a speculative open.** A trigger on the first command would wait for it.
- **Suppressing pure ACKs.** They fell with the packets, from 639 to about 120 a second, and are still a fifth of them.

Of the 210 request packets a second that remain between machines, about 110 are voters' replays in lockstep, 35 are fast
terminal scripts on followers, 27 are opens and 4 are probes.
