# Performance of release 151484b

Capture, the ACK gate, containment and takeover are on in every figure. Bold figures miss their goal. [Log locality](log-locality.md) has every other run.

## Peak load

`peak.yaml` at scale 1 on [several hosts](../docs/benchmarking.md#several-hosts), with
`--sample-share 0.01 --public-mtu 40000`. The hosts were AMD EPYC VMs whose speed varies twofold, on a
user-space tunnel with a 2 ms round trip. Six starved VMs were replaced beforehand. Cores exclude the attackers' and
switches' hosts. Each column is one valid run with no promise violation or flagged session, in which every vote
reached three decoys.

| | 224 cores, paced | 224, unpaced | 440, unpaced | 504, unpaced | Goal |
|---|---|---|---|---|---|
| Unnoticed handoffs, of about 5,100 | **98.82%** | **98.47%** | **99.49%** | **99.20%** | 99.5% |
| Worst script | 96.5% | 95.4% | 99.0% | 98.0% | 95% |
| Added delay, p50 and p99, ms | | 5.9, 18.8 | 3.8, 17.3 | 4.0, 13.6 | The floor's p99 + 5 |
| Network floor, p50 and p99, ms | 4.7, 15.2 | 4.6, 14.6 | 4.2, 14.8 | 4.0, 14.8 | |
| Vote p95, ms | 31.6 | 18.9 | 13.9 | 16.9 | 150 |

## Other workloads

Pacing is on.

| Workload | Machines | Unnoticed handoffs | Promise violations |
|---|---|---|---|
| Three times the peak's escalations, and 500 in 2 s; 60 s measured | 224 cores | **96.4%** of 3,418; worst script **93.4%** | 0 |
| `peak.yaml --scale 0.25` in 1,500-byte packets; 60 s measured | 216 cores | **99.3%** of 293 | 0 |
| `storm-burst.yaml --scale 0.35`, two runs | One of 32 cores | **97.8%, 99.1%** of 1,047 | 0 |

A classifier separates handed-off sessions from those born on a full machine with an AUC of at most **0.604**, and
**0.714** after overload on a shared machine (upper 95% bounds; limit 0.6).

## Against other relays

    sudo bin/decoybench peers --duration 1s --rounds 1     # needs haproxy

Each relay runs on one core of the same lab. HAProxy 2.6 and a plain `x/crypto/ssh` relay record nothing; the proxy
also encrypts and logs each byte. These are three runs on a VM with much steal time, where the SSH peer varied 2.5-fold.

| decoysplice ÷ peer | Runs | Goal |
|---|---|---|
| SSH exchanges per CPU second | **0.69, 1.12, 1.28** | 2 |
| SFTP bytes per CPU second, AES-GCM | 0.47, 0.58, 0.57 | |
| The same, ChaCha20 | 0.93, 1.31, 1.18 | |
| Modbus exchanges per CPU second | **0.70, 0.67, 0.61** | 1.1 |
| SMTP bytes per CPU second | 0.46, 0.60, 0.43 | |
| Memory per idle SSH session (36 to 40 KiB) | 0.26, 0.28, 0.28 | At most 0.33 |

### Roofline

On one core, a loopback receive or send runs at 23 Gbit/s, AES-GCM at 36 and ChaCha20-Poly1305 at 15. The limits assume
one receive and three encrypted sends: to a decoy and two capture nodes. Copies on the proxy's own machine raise them.

| Upload, Gbit per CPU second | Limit | Median of those runs | Share; the goal is 75% |
|---|---|---|---|
| SMTP | 3.9 | 1.32 | **34%** |
| SFTP, AES-GCM | 3.6 | 1.16 | **32%** |
| SFTP, ChaCha20 | 3.1 | 1.13 | **36%** |

## Sizing

| Machines of the 224-core run | Sessions per 8 cores | Cores in use, without the hosts' network |
|---|---|---|
| Front: 13 of 8 cores, 6 of 4 | 1,250 | Proxies 22.5, capture nodes 8.4, cheap hosts 6.4 |
| Full: 12 of 8 cores | 1,670 | Full hosts 23.1 |
| Both | | Agents 4.2 |
