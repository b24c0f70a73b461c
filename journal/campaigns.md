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

The difference is ten sessions whose rule was removed. The old rule had escalated them before an emulator could refuse a command. Predicting that needs an emulator for each session, and was not built. The output says so.

## Times
