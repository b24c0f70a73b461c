# A quarter of the peak, after late replay and busy takeover

The visit store had lowered this run to between 4 and 88% ([its cost](visit-store-cost.md)). The question was whether
[late replay](late-replay.md) and the [front's changes](front-cpu.md) repair that, and what [commits](busy-takeover.md) take back.

`peak.yaml --scale 0.25 --warmup 70s --duration 45s --sample-share 0.05 --pacing=false` ran on an otherwise idle 32-core
AMD EPYC VM, alternating the two commits. CPU seconds are those of the measured 45 s. The total includes controllers and the switch, and not the generator.

| Commit | Unnoticed | Violations | Added p99, ms | Proxy | Full | Cheap | Log | Agent | Total | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 8d213c5, invalid | 4.0% | 42 | 2,843 | 115 | 797 | 40 | 25 | 19 | 1,003 | 978 |
| f787316 | 98.9% | 0 | 11.9 | 274 | 120 | 89 | 71 | 33 | 593 | 22 |
| 8d213c5 | 100% | 0 | 15.0 | 235 | 301 | 84 | 86 | 38 | 750 | 5 |
| f787316 | 100% | 0 | 16.3 | 294 | 131 | 95 | 74 | 32 | 633 | 18 |
| 8d213c5 | 100% | 0 | 15.6 | 237 | 314 | 85 | 86 | 40 | 768 | 4 |
| f787316 | 100% | 0 | 10.3 | 280 | 128 | 91 | 71 | 30 | 606 | 2 |

The first run's host withheld about a fifth of the CPU time, so it is no comparison. Against the other two, the total is 0.77 to 0.84 of
the release's. The goal is 0.5.

- Full hosts fell by 59%. That depends on sessions which close right after their last reply, as the generator's do.
- Proxies rose by 16 to 25%. A single run before commits were merged had 218 s and a total of 540, so commits cost about 60 s.
- Proxies are now 46% of the total, and their profile is flat: its cost follows wake-ups. An event loop for each core is untried.

The harness differs between the commits in one way. The injected delays of `exec` channels that are replayed together overlap, so eight
such channels wait for the longest delay and not for the sum. Each reply keeps its whole delay. That change's share of the rate was not measured apart.
