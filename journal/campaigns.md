# Campaigns, pivots and backtests

## Problem

The peak logs 120 million sessions a day. In a trial on 2,946, two thirds had no command, and one script's 25 key plants were 25 different commands. Nothing led to the few sessions worth reading. The index will be divided among cells, so whatever groups sessions must give the same answer in each, in any order of arrival.

## Telling random values from chosen ones

| Option | Verdict |
|---|---|
| Learn templates from the traffic, as log parsers do, or cluster by similarity | Not built. The result depends on what an index has seen, and in which order. Two cells would disagree. |
| Replace what looks random | Only for names of programs, functions and options. In the first test, a run of five consonants or a digit missed dozens of 200 random names in lower case, and each miss is a new campaign. |
| **Keep an operand only if it is in a vocabulary** | Chosen. Recall does not depend on the generator of the names. The price is precision: `cat /etc/a` and `cat /etc/b` merge if neither name is known. |

There is one placeholder, and adjacent ones merge. With one for numbers and one for names, a hexadecimal name without letters would split its campaign, and so would a longer list of addresses. The first version also failed on base64 that starts with a slash, took a path of random names for base64, and took a column after `(` for a program.

The key hashes the protocol and the *set* of templates. A sequence would need the records in order, and a multiset would split a bot by its number of retries.

`TestTriage -sequences FILE -sequence-runs 5` played 40 model-written sequences in the shape of published logs, with names, numbers, addresses, passwords and keys drawn for each run. Three are forwardings, which have no command and were played as logins. The 200 sessions gave 36 campaigns for the 36 sequences with commands: a pairwise precision and recall of 1.0. The vocabulary was written after reading that file, so its precision there is optimistic. Its recall rests on no word of the file.

An open session is a prefix of its script, and at peak 20,000 of them would lead the list of new campaigns. Counting only ended sessions would hide a person who is still typing. They are counted, and a campaign with only open sessions comes last.

## Storage

A session only gains terms, but its campaign changes with each new template, and a removal rewrites a posting. Each session therefore has an entry of 56 bytes, 64 in a row: identifier, source, campaign, end, and a hash of the visit's addresses. The same entries give visits, sources and locations.

A table of each campaign's first time would make `--new` independent of the retention's length. It was not built, because a close that arrives before a command would store a key that no session ends with. `--new` scans the earlier entries instead, which is exact. **For cells:** counts add, and first and last sessions are a minimum and a maximum. `--new` needs each cell's keys before the bound, and distinct sources and the top lists need a second round for the listed keys. A visit lies in one cell if cells divide by address.

Locations are looked up at the time of the query, so a new MMDB file needs no rebuild.

Single keys were not in the activity projection. Guessing from the size of a line's last input would take a bot that sends its newline separately for a person. The projection now keeps them, which also covers old logs.

## Rules

Rates are fixed windows of UTC, on each proxy. A token bucket's state would depend on traffic before a backtest's range, and a shared counter would put a round trip before each trigger. Limiting the rule alone would keep no bot off a full machine, since `wget` is also unsupported input. A limited session therefore loses that trigger too.

Escalations are classified only on the cheap tier, so tags are matched where a command is logged.

| 200 sessions of the sequences above | Backtest of a run under the shipped rules | Live under the new rules, and its backtest |
|---|---|---|
| Escalated by two rules; limited; tagged | 15 and 5; 10; 65 | 15 and 5; 10; 65 |
| Escalated as unsupported input | 25 | 35 |

The difference is ten sessions whose rule was removed. The old rule had escalated them before an emulator could refuse a command. A backtest now replays the recorded inputs of just those sessions on an emulator. Learning from other sessions which commands are unsupported would not work, since the rule hides every such case. Emulators are untrusted and the analyst has a key, so they run in a child process under a seccomp allowlist. In `TestTriage`, three such sessions raise the predicted count from the recorded 3 to the live 6. A new randomization of the 40 sequences no longer had the case: 15 were recorded, predicted and live.

## Times

A generator wrote sessions to a running lab's capture nodes, in memory: a third with commands, 131,072 skewed sources, and over 11,000 campaigns in the million. Commands were timed as whole processes, twice, and pages in Chromium until their content was shown, three times. All ran on eight cores of a 32-core AMD EPYC guest whose other cores were saturated. The index had 849 MB.

| Seconds | 100,000 sessions | A million |
|---|---|---|
| `campaigns`, with `--new` or `--order` | 0.12 to 0.43 | 0.20 to 0.63; once 1.21 during a build, and 0.39 to 0.44 in five further runs |
| `campaigns --json`, all of them (7 MB at a million) | 0.32 to 0.72 | 0.77 to 0.79 |
| `payloads` | 0.14 to 0.24 | 0.36 to 0.84 |
| `list` with each new filter | 0.10 to 0.59 | 0.08 to 0.50 |
| `top` with each field | 0.09 to 0.28 | 0.09 to 0.84 (`visit`) |
| `show`; `export bundle` of a rare source's visit | 0.12 to 0.18 | 0.54 to 0.55; 0.36 to 0.39 |
| `export bundle` of a visit of 118 sessions | | **1.70 to 1.73** |
| Pages other than top values | 0.08 to 0.25 | 0.08 to 0.61 |
| Top values, 14 fields without a filter | 0.21 | 0.77 to 0.84 |
| `rules backtest`, on the saturated cores | | 62 |

| Change, at a million | Before | After |
|---|---|---|
| `top command`: bound the counts by hash, and count only the commands that can lead | 3.8 | 0.34 |
| `top source` and `top asn`: read entries, not postings | 0.96; 1.41 | 0.34; 0.56 |
| `top password`: count offsets without a bitmap for each value | 1.06 | 0.57 |
| `campaigns --json`: cache templates and format only the listed sources; then load templates in two queries, and escape JSON faster | 1.68 | 1.11 to 1.30; 0.78 |
| That bundle: two reads of the log for 256 sessions instead of ten for each; then both at once | Stopped after about a minute | 3.0; 1.7 |
| Top values page: start the slow fields first, six at a time | 0.96 to 1.05 | 0.77 to 0.84 |

The first three rows are single runs inside a process, on the saturated cores. Sweeping expired visits more often did not speed up `top visit`. The bundle's time is on the capture nodes, which presumably read a whole extent for each session; that was not profiled.

The 100,000 sessions were indexed in 11.2 s, 6.4 times the peak. On the saturated cores, 900,000 took 153 s, 4.2 times the peak. With 375 MB/s of uploads to hash as well, `-bench Backlog/375 -benchtime 4x` ran at 2.71, 2.26 and 2.36 times the peak, alternating with 2.41, 2.40 and 2.41 for 8d213c5. Those eight cores also run three capture nodes.

All scans are linear, so a whole day of the peak would take about a minute. [Indexers](indexers.md) have since divided them among cores and cells, and shortened the bundle.
