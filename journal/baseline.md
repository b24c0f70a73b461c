# Baseline

The tag `baseline` is commit `be924bb`: the first on which the main job runs end to end with a checker. It
has SSH, SMTP, Modbus and S7comm, but no SQL adapter and no ACK gate. It logs uploads twice, and it opens
one mutual-TLS connection for each decoy leg.

## Command

    make build
    bin/decoybench run workloads/peak.yaml --scale 0.05 --protocols ssh,smtp --report report.json

Add `--pacing=false` for the added delay. The run counts as invalid because it skips the other protocols.

## Figures

One run each, on a 32-core AMD EPYC VM that other jobs shared. Each measures 300 s after 150 s of warm-up,
with one proxy killed during a handoff.

| | Pacing on, load average 50 to 80 | Pacing off, load average up to 290 |
|---|---|---|
| Unnoticed handoffs | 93.6% of 248 | 34.1% of 249 |
| Within 150 ms, 1 s | 99.6%, 100% | 89.2%, 94.4% |
| False handoffs | 0 of 337 | 0 of 301 |
| Promise violations | 0 | 8 |
| Added delay of ordinary exchanges, p50 and p99 | 4.6 and 82 ms | 27 and 275 ms |
| Full-machine cost | 4.0 | 4.2 |
| Proxy and capture CPU | 564 and 386 s | 319 and 169 s |
| Bytes acknowledged by TCP but lost with the proxy | 274 kB | 3.1 MB |

The second column shows a starved host, not the proxy's own delay. Its violations were all votes that fell
back although a clean reply had left its decoy in time; [the promise check](promise-check.md) found the
cause. The last row is what the ACK gate later removed.

Alone on an 8-core VM, at scale 0.03 for 50 s with pacing off, the baseline added 4.9 ms at p50 and 35 ms
at p99, and 23 of 28 handoffs were unnoticed.
