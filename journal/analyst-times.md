# Times of an analyst's commands and pages

## Problem

Each command and page should answer within 1 s at a million sessions, and indexing should keep a margin over three times the peak. The [earlier figures](indexers.md#exports) came from a generator that was not kept, omitted the Cowrie and STIX exports, and had unexplained outliers.

## Method

```sh
decoysplice lab up --dir /dev/shm/lab --detach --cheap ssh=1 --full 1 --proxies 1
go test -tags embedguest -c ./test/e2e
decoysplice lab exec --dir /dev/shm/lab operator -- ./e2e.test -test.run '^$' -test.bench Analyst -test.benchtime 1x -test.count 3 \
    -timed-lab /dev/shm/lab -timed-binary bin/decoysplice -added-sessions 100000   # then 900000
```

A million sessions have about 17,000 campaigns, 8,500 payloads and a unique URL in a fifth of them. `{VISIT}` has about 100 sessions. Commands are whole processes. Pages are loaded in Chromium until their content is complete. CPU time includes the capture nodes and the console, but not the browser. The MMDB file has two networks, so a real one costs more. `replay`, `tail`, `escalate`, `webhook`, unfiltered exports and indexers were not timed.

The hardware is 20 cores of a 32-core Intel Xeon guest, with files in memory. **Other jobs left 0 to 12 of them idle, mostly 2 to 6, during the last column.** The middle column had a nearly idle machine until `top campaign`. The two were not alternated, and have separately generated logs, so compare their CPU times.

| Wall seconds of three runs (median CPU seconds) | 100,000 | A million, before | A million |
|---|---|---|---|
| `sessions index` | 0.06, 0.06, 0.06 (0.1) | 0.06, 0.06, 0.05 (0.1) | 0.07, 0.13, 0.07 (0.1) |
| `sessions campaigns` | 0.08, 0.08, 0.09 (0.1) | 0.14, 0.14, 0.17 (0.6) | 0.32, 0.27, 0.75 (0.6) |
| `sessions campaigns --new 24h` | 0.06, 0.09, 0.19 (0.1) | 0.12, 0.14, 0.13 (0.4) | 0.43, 0.33, 0.33 (0.4) |
| `sessions campaigns --order newest --typed` | 0.18, 0.12, 0.07 (0.1) | 0.10, 0.08, 0.08 (0.3) | 0.39, 0.25, 0.18 (0.2) |
| `sessions campaigns --json` | 0.25, 0.24, 0.22 (0.4) | 0.82, 0.84, 0.80 (3.0) | 1.17, 1.10, 1.48 (2.7) |
| `sessions payloads` | 0.07, 0.10, 0.10 (0.1) | 0.10, 0.13, 0.11 (0.4) | 0.33, 0.32, 0.34 (0.4) |
| `sessions payloads --new 24h --json` | 0.18, 0.20, 0.22 (0.2) | 0.40, 0.37, 0.41 (0.8) | 0.77, 0.62, 0.43 (0.8) |
| `sessions aborts` | 0.05, 0.06, 0.07 (0.1) | 0.06, 0.06, 0.06 (0.1) | 0.19, 0.08, 0.14 (0.1) |
| `sessions show {ID}` | 0.06, 0.06, 0.07 (0.1) | 0.06, 0.06, 0.06 (0.1) | 0.20, 0.16, 0.14 (0.1) |
| `sessions show {FULL}` | 0.16, 0.11, 0.07 (0.1) | 0.06, 0.06, 0.06 (0.1) | 0.12, 0.12, 0.16 (0.1) |
| `sessions list` | 0.07, 0.07, 0.06 (0.1) | 0.07, 0.06, 0.07 (0.2) | 0.13, 0.16, 0.13 (0.2) |
| `sessions list --typed` | 0.07, 0.06, 0.10 (0.1) | 0.07, 0.08, 0.07 (0.2) | 0.13, 0.20, 0.13 (0.2) |
| `sessions list --has-commands` | 0.05, 0.06, 0.06 (0.1) | 0.07, 0.07, 0.07 (0.2) | 0.11, 0.22, 0.15 (0.1) |
| `sessions list --campaign {CAMPAIGN}` | 0.08, 0.06, 0.07 (0.1) | 0.07, 0.07, 0.07 (0.2) | 0.45, 0.19, 0.14 (0.2) |
| `sessions list --visit {VISIT}` | 0.10, 0.07, 0.20 (0.1) | 0.11, 0.12, 0.12 (0.7) | 0.40, 0.21, 0.29 (0.4) |
| `sessions list --hassh {HASSH}` | 0.06, 0.07, 0.33 (0.1) | 0.07, 0.07, 0.08 (0.2) | 0.31, 0.15, 0.13 (0.2) |
| `sessions list --ja4 {HASSH}` | 0.25, 0.18, 0.14 (0.1) | 0.08, 0.07, 0.06 (0.2) | 0.10, 0.18, 0.19 (0.2) |
| `sessions list --url URL` | 0.12, 0.09, 0.07 (0.1) | 0.05, 0.06, 0.06 (0.1) | 0.14, 0.16, 0.34 (0.1) |
| `sessions list --rule download` | 0.07, 0.07, 0.08 (0.1) | 0.07, 0.06, 0.06 (0.1) | 0.17, 0.96, 0.30 (0.1) |
| `sessions list --persona lab` | 0.07, 0.07, 0.10 (0.1) | 0.07, 0.06, 0.06 (0.2) | 0.29, 0.92, 0.73 (0.2) |
| `sessions list --asn 64501` | 0.08, 0.09, 0.20 (0.1) | 0.29, 0.30, 0.30 (1.6) | 0.57, 0.54, 0.67 (0.5) |
| `sessions list --country ZZ` | 0.07, 0.08, 0.09 (0.1) | 0.30, 0.32, 0.32 (1.6) | 0.39, 0.55, 0.36 (0.5) |
| `sessions list --file-hash {HASH}` | 0.06, 0.08, 0.22 (0.1) | 0.07, 0.06, 0.07 (0.1) | 0.11, 0.17, 0.17 (0.1) |
| `sessions list --command /tmp/proc` | 0.07, 0.07, 0.05 (0.1) | 0.06, 0.05, 0.06 (0.1) | 0.12, 0.11, 0.15 (0.1) |
| `sessions list --command-regex \d{9}z?\s{3}` | 0.07, 0.10, 0.09 (0.2) | 0.17, 0.17, 0.18 (1.6) | 0.34, 0.38, 0.38 (1.4) |
| `sessions list --password-regex ^x\d` | 0.08, 0.12, 0.18 (0.1) | 0.11, 0.12, 0.11 (0.7) | 0.29, 0.20, 0.20 (0.5) |
| `sessions list --url-regex \.sh$` | 0.14, 0.08, 0.07 (0.1) | 0.69, 0.69, 0.69 (4.2) | 0.21, 0.25, 0.22 (0.6) |
| `sessions list --exclude source=198.18.0.0/15` | 0.06, 0.05, 0.05 (0.1) | 0.06, 0.06, 0.06 (0.1) | 0.08, 0.07, 0.07 (0.1) |
| `export asciicast {ID}` | 0.05, 0.06, 0.07 (0.1) | 0.05, 0.05, 0.05 (0.1) | 0.07, 0.06, 0.07 (0.1) |
| `export wire {ID}` | 0.09, 0.08, 0.09 (0.1) | 0.05, 0.05, 0.05 (0.1) | 0.07, 0.07, 0.10 (0.1) |
| `export pcapng {ID}` | 0.10, 0.06, 0.12 (0.1) | 0.06, 0.06, 0.06 (0.1) | 0.11, 0.10, 0.18 (0.1) |
| `export files {FULL} -o {OUTPUT}` | 0.18, 0.13, 0.13 (0.1) | 0.05, 0.06, 0.06 (0.1) | 0.15, 0.14, 0.14 (0.1) |
| `export files --file-hash {HASH} -o {OUTPUT}` | 0.08, 0.37, 0.10 (0.1) | 0.07, 0.06, 0.07 (0.2) | 0.17, 0.18, 0.17 (0.1) |
| `export bundle {FULL}` | 0.41, 0.09, 0.35 (0.1) | 0.09, 0.08, 0.08 (0.3) | 0.25, 0.20, 0.27 (0.3) |
| `export bundle {VISIT}` | 0.34, 0.62, 0.67 (1.0) | 0.76, 0.78, 0.77 (6.7) | 1.09, 1.56, 1.45 (5.5) |
| `export pcapng --visit {VISIT}` | 0.48, 0.32, 0.28 (0.5) | 0.64, 0.63, 0.62 (3.8) | 1.35, 1.37, 1.17 (3.1) |
| `export stix --visit {VISIT}` | 0.43, 0.43, 0.46 (0.9) | 3.14, 3.04, 3.04 (6.7) | 1.97, 1.63, 1.54 (4.3) |
| `export cowrie --visit {VISIT}` | 0.50, 0.62, 1.04 (1.0) | 3.04, 3.04, 3.05 (6.6) | 1.57, 1.49, 1.25 (4.3) |
| `sessions top asn` | 0.31, 0.29, 0.22 (0.1) | 0.29, 0.30, 0.36 (1.6) | 0.51, 1.24, 0.52 (0.6) |
| `sessions top campaign` | 0.25, 0.26, 0.22 (0.1) | 0.32, 0.31, 0.33 (0.6) | 0.45, 0.43, 0.50 (0.6) |
| `sessions top command` | 0.46, 0.60, 0.63 (0.4) | 0.60, 0.42, 0.53 (1.7) | 1.05, 1.67, 1.69 (2.0) |
| `sessions top country` | 0.21, 0.13, 0.16 (0.1) | 0.42, 0.49, 0.72 (1.1) | 0.47, 0.49, 0.26 (0.6) |
| `sessions top file-hash` | 0.08, 0.09, 0.12 (0.1) | 1.63, 0.23, 0.38 (0.3) | 0.21, 0.26, 0.22 (0.3) |
| `sessions top hassh` | 0.10, 0.14, 0.27 (0.1) | 0.17, 0.20, 0.23 (0.3) | 0.26, 0.21, 0.17 (0.4) |
| `sessions top ja4` | 0.37, 0.15, 0.36 (0.1) | 0.21, 0.21, 0.21 (0.3) | 0.17, 0.21, 0.26 (0.3) |
| `sessions top password` | 0.31, 0.64, 0.53 (0.2) | 0.44, 0.57, 0.57 (1.0) | 0.47, 0.38, 0.30 (1.1) |
| `sessions top persona` | 0.32, 0.18, 0.43 (0.1) | 0.11, 0.20, 1.24 (0.1) | 0.17, 0.12, 0.12 (0.2) |
| `sessions top port` | 0.11, 0.09, 0.14 (0.1) | 0.62, 0.14, 0.12 (0.1) | 0.13, 0.14, 0.12 (0.2) |
| `sessions top protocol` | 0.24, 0.22, 0.11 (0.1) | 0.17, 0.16, 0.17 (0.1) | 0.18, 0.10, 0.12 (0.1) |
| `sessions top rule` | 0.10, 0.13, 0.26 (0.1) | 0.27, 0.17, 0.17 (0.1) | 0.11, 0.12, 0.11 (0.2) |
| `sessions top source` | 0.21, 0.10, 0.09 (0.2) | 0.92, 1.57, 0.73 (1.1) | 0.45, 0.35, 0.34 (1.1) |
| `sessions top target` | 0.10, 0.22, 0.18 (0.1) | 0.23, 0.26, 0.44 (0.2) | 0.10, 0.13, 0.11 (0.2) |
| `sessions top upload-hash` | 0.06, 0.07, 0.27 (0.1) | 0.68, 2.35, 0.40 (0.2) | 0.14, 0.14, 0.27 (0.2) |
| `sessions top url` | 0.48, 0.19, 0.69 (0.2) | 1.83, 0.64, 0.62 (1.5) | 1.07, 0.88, 0.79 (1.7) |
| `sessions top user` | 0.42, 0.17, 0.66 (0.1) | 0.17, 0.16, 0.30 (0.5) | 0.28, 0.32, 0.29 (0.6) |
| `sessions top visit` | 0.12, 0.44, 0.40 (0.2) | 1.65, 0.52, 0.45 (2.5) | 0.52, 1.21, 0.38 (1.2) |
| `rules backtest` | 7.43, 5.36, 5.71 (9.0) |  |  |
| Page `new` | 0.33, 0.20, 0.17 (0.1) | 0.37, 0.42, 0.42 (0.6) | 0.33, 0.31, 0.30 (0.6) |
| Page `campaigns` | 0.18, 0.12, 0.42 (0.1) | 0.74, 0.27, 0.42 (0.5) | 0.40, 0.25, 0.36 (0.6) |
| Page `campaigns?new=24h` | 0.12, 0.11, 0.15 (0.1) | 0.32, 0.18, 0.23 (0.2) | 0.21, 0.18, 0.33 (0.3) |
| Page `payloads` | 0.13, 0.14, 0.16 (0.1) | 0.34, 0.16, 0.31 (0.2) | 0.16, 0.19, 0.16 (0.2) |
| Page `sessions` | 0.18, 0.12, 0.14 (0.0) | 0.13, 0.16, 0.17 (0.1) | 0.10, 0.12, 0.10 (0.1) |
| Page `sessions?typed=yes` | 0.10, 0.11, 0.15 (0.0) | 0.23, 0.10, 0.09 (0.1) | 0.16, 0.09, 0.11 (0.1) |
| Page `sessions?asn=64501` | 0.11, 0.17, 0.11 (0.1) | 0.57, 0.58, 0.63 (2.5) | 0.21, 0.25, 0.28 (0.8) |
| Page `sessions?command-regex=\d{8}-` | 0.33, 0.15, 0.20 (0.3) | 0.33, 0.32, 0.54 (2.4) | 0.45, 0.44, 1.16 (2.6) |
| Page `sessions/{ID}` | 0.08, 0.07, 0.08 (0.0) | 0.13, 0.08, 0.07 (0.0) | 0.40, 0.59, 0.40 (0.1) |
| Page `sessions/{FULL}` | 0.19, 0.12, 0.13 (0.1) | 0.07, 0.08, 0.07 (0.0) | 0.82, 0.64, 0.33 (0.1) |
| Page `aborts?period=24h` | 0.07, 0.07, 0.15 (0.0) | 0.08, 0.09, 0.09 (0.0) | 0.22, 0.21, 0.29 (0.1) |
| Page `overview` | 0.39, 0.28, 0.33 (0.1) | 0.08, 0.09, 0.10 (0.0) | 0.19, 0.15, 0.11 (0.0) |
| Page `top` | 0.33, 0.24, 0.27 (0.7) | 1.13, 1.15, 1.09 (9.3) | 2.31, 1.95, 1.34 (6.7) |
| Page `top?has-commands=yes` | 0.23, 0.21, 0.31 (0.6) | 0.77, 0.79, 0.88 (7.4) | 0.78, 0.76, 1.49 (5.6) |
| Page `backtest` | 0.07, 0.15, 0.23 (0.0) | 0.07, 0.11, 0.11 (0.0) | 0.08, 0.17, 0.36 (0.0) |

A backtest of the million took 70 s in one run, and showed its progress from 2 s on.

**On busy cores the goal is missed.** The four exports of a visit, `campaigns --json`, `top command`, `top url` and the top values page exceeded 1 s on the busy cores. So did single runs of four others. In quieter moments the new code took 0.54 to 0.63 s for that page, and 0.77 to 1.17 s for the STIX and Cowrie exports. Four further series of runs, most of them incomplete or on intermediate builds, were dominated by the lock below, with up to 14.8 s.

## On an idle machine

The same benchmark on e4d91d46, with a million sessions and all 32 cores, at a load average of 3. **Each of the 56 commands and 15 pages took under 1 s in all three runs.** These were the slowest:

| | Wall seconds |
|---|---|
| `sessions campaigns --json` | 0.74, 0.71, 0.75 |
| `export bundle {VISIT}` | 0.64, 0.62, 0.63 |
| `export stix --visit {VISIT}` | 0.56, 0.58, 0.55 |
| `export cowrie --visit {VISIT}` | 0.54, 0.56, 0.57 |
| The top values page | 0.48, 0.46, 0.46 |
| `export pcapng --visit {VISIT}` | 0.44, 0.46, 0.44 |

## Changes

| Cause | Change | CPU seconds at a million |
|---|---|---|
| A filtered export decoded all files and their sessions, in pages of 10,000 | The query takes the listed sessions. Nodes read their extents four at once. | `stix`: 6.7 to 3.1 |
| Each read parsed all sessions of a segment's index | The sorted list is bisected | `bundle`: 6.7 to 4.7 |
| A sparse selection read all entries from its first one on | One query for each run of groups | `list --visit`: 0.74 to 0.42 |
| Each stripe of `top visit` read all entries and evaluated the whole filter | Stripes select; one reader divides the entries among counters | 2.5 to 0.9 |
| One mutex and a cache in each transaction for MMDB lookups | Neither | `top asn`: 1.6 to 0.5 |
| A lookup for each long URL | One query for a block's texts | `--url-regex`: 4.2 to 0.56 |
| `campaigns --json` looked up repeated hashes, and examples in random order | Both are sorted | 3.0 to 2.4 |

These figures are from one log, and each includes the changes that share its path. Old and new builds gave the same lines for 13 commands on it. What remains of a visit's export is mostly the decompression of a 2 MiB extent for each session and holder. Smaller frames would need another format.

## The outliers

Commands with 0.1 CPU seconds sometimes took 1 to 15 s, with idle cores. I first blamed the run queue. Kernel stacks showed `rtnl_dumpit`: the `init` function of etcd's package `embed` dumps the routing table in every process of the executable, and so waits for the kernel's global routing lock. Other labs held that while they removed network namespaces. The benchmark reports this wait as `lock-s`; the table includes it. Removing it needs a fork of etcd or a second executable, and neither was built. A running console is not affected.

## Indexing

The hasher copied a wire record into its queue, and again if it arrived out of order. It now copies it once, into a pooled buffer. In profiles of 6 s of traffic, copying fell from 2.2 to 1.6 of 11.4 CPU seconds. The rest is SHA-256 (2.4), AES-GCM (2.9), system calls (3.2) and checksums (0.6), of which the capture nodes have a third.

| `-bench Backlog/375 -benchtime 6x`, eight threads, alternating on busy cores | Cores to keep up | Times the peak |
|---|---|---|
| Before | 1.88, 2.09, 1.99, 2.35, 2.09, 2.00 | 1.31 to 1.90 |
| After | 1.98, 2.04, 1.83, 2.07, 1.81, 1.82 | 1.06 to 2.16 |

The medians differ by 7%, which is within the spread. The only run on idle cores was of the old code: 3.46 times the peak, with 1.93 cores. On the idle machine the new code ran at 3.86, 3.42 and 3.44 times the peak, by the earlier method: eight cores, with files in memory. **With the capture nodes and the index on the VM's one disk, and 32 threads, it ran at 2.41, 2.35 and 2.31 times.** Without large uploads, the 900,000 sessions were indexed in 126 s before and in 164 s after, on busier cores: 5.1 and 3.9 times the peak.
