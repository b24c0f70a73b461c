# An independent check of the promises on the final code

A model that wrote none of the product recorded stock clients while nodes failed, and checked the record against the promises. The final session path is e4d91d46.

**On that commit no client got a wrong answer or an older state, and no acknowledged byte was lost or acknowledged early. The check still did not pass.**
Visits whose full host lost its machine were refused, and so lost their files: in the whole schedule, 23 had been served in the 4 s before ([journal-1](bugs/journal-1.md)), and one had left 11 s earlier.
Under overload, a killed proxy reset logged-in sessions. The hour's soak ran on an earlier commit, broke no promise of the brief, and failed its limit on growth.

All runs used a 32-core Intel Xeon VM with Linux 7.3, shared with other labs and builds at load averages of 10 to 230. Outcomes were judged, and speed was not.

## Method

The recorder and its checkers are Python, and share no code with the product. They are not in the repository.

- **Lab.** Shipped settings and rules, `--all-services`, two switches, two indexers, and three of every other role.
- **Clients.** paramiko (exec, terminal, keystrokes, stdin, SFTP), OpenSSH's `ssh` and `scp`, telnetlib, smtplib, psycopg2, PyMySQL and nodeS7. Modbus frames were written directly.
- **Load.** 52 visits at a time connect repeatedly, alone or in pairs and through several services. They append numbered values to a file, a table or registers, upload files, and read everything back.
  Escalations are timed to the start of a fault. At the end, each visit of the last 400 s is read once more.
- **Faults.** Each of the eight roles is killed, paused, cut off, and restarted with an old and with an empty disk, for 0.4 to 7 s. Three further faults last 34 s, and a proxy is drained.
  The same five actions hit a whole machine. Then all nodes of a role are killed, all nodes at once, and four pairs of faults overlap. A disk's loss also kills the host's sandboxes. The order is shuffled.
- **History.** A read must have each value that was confirmed or read earlier, once and in order, and none that was unsent or refused. Other replies are compared exactly.
  A connection may close only under a fault for which the manual says so, and no client may wait 10 s past the last fault.
- **Log.** A packet capture is compared with the segments of all disks, replaced ones included. Each ACK must follow the second sync of its bytes, and those must be unchanged and on two machines at the end.
  A retransmission must repeat its bytes, and only replies may leave a switch.

The checkers reported a dropped, repeated, swapped and foreign value that were put into a history, and a capture disk that was hidden.
One rule was wrong, and was corrected after the first run: it took a switch's challenge for a handshake.

## Promises

The ids are those of the list that was made at 151484b; P1 to P5 are the brief's. Promises that the manual has added since have no id.

| Promises | Check | Result on e4d91d46 |
|---|---|---|
| Input is on two machines first: P1, P18, P20 to P23, P25 to P27 | Packets against segments | Held |
| One coherent stream: P2, P38, P44, P45, P47, P50, P54, P58, P100, P102 | Replies, counters, PIDs, transactions, hashes, host keys | Held |
| A handoff is whole: P3, P8, P41, P48, P49 | The same across handoffs, most at the start of a fault; `decoybench` for the commit's order (P39, P40) | Held |
| Votes: P4, P9, P60 to P63, P65 | Logged ballots; injected giveaways in the soak | Held |
| Containment: P5, P125, P129, P131 | Packets that leave a switch, while slots download and nodes fail | Held |
| Sessions outlive a proxy, switch, cheap host or link: P53, P55, P69, P72 to P77 | Closes and stalls | Held, except under overload |
| A visit sees one machine, and never an older state: P80 to P83 | Reads through every service | Held |
| A departed visit outlives its full host | Last reads | **Broken once** (find 7). Busy visits are lost, as the README says |
| Overload sheds new connections only: P90 | A flood | No wrong answer. Commands stalled, and see find 6 |
| Controllers and restarts: P139, P140, P142, P143, P149, P158 | `rules apply` and `health` around each fault | Held. Health returned within 7.2 s |
| Searches and exports have each record once: P165, P167, P176 | Listings during faults of indexers and capture nodes; each confirmed write in the Cowrie export | Held |
| Bounded memory: P136 | The soak | Not measured on this commit; see [below](#soaks) |

## Runs

| Commit | Faults | Visits | Confirmed writes | Reads | Handoffs | Moves | ACKs checked | Wrong answers | Finds |
|---|---|---|---|---|---|---|---|---|---|
| 90357fc8 | The whole schedule, 65 | 780 | 65,008 | 45,143 | 658 | 243 | 355,494 | 0 | 1, 2, 3, 8; 32 of journal-1 |
| 8435d95e | 115 at random, overlapping; one switch | 428 | 35,704 | 28,037 | 306 | 376 | 219,804 | 0 | 1, 4 |
| b3a6241a | 40 of proxies, each while a node that commits wait for is paused | 354 | 25,707 | 19,535 | 252 | 498 | 172,555 | 0 | 5, 8 |
| 35e5ea69 | 48 and two floods; five slots a host | 302 | 16,185 | 12,911 | 241 | 132 | 114,999 | 0 | 6, 8 |
| 4bf56c1b | 21 of machines and whole roles; one switch | 200 | 10,734 | 8,624 | 128 | 198 | 77,212 | 0 | 8; 8 of journal-1 |
| 4bf56c1b | 32 and two floods | 247 | 13,996 | 10,603 | 335 | 278 | 91,954 | 0 | 8 |
| **e4d91d46** | The whole schedule, 65 | 529 | 46,035 | 33,406 | 388 | 227 | 290,264 | 0 | 7; 23 of journal-1 |
| **e4d91d46** | Four and two floods, with the lab on four shared cores | 165 | 3,319 | 2,946 | 154 | 835 | 24,353 | 0 | 6 |
| **e4d91d46** | Five repetitions of the faults before find 7 | 185 | 11,010 | 8,427 | 120 | 205 | 75,545 | 0 | 21 of journal-1 |

Handoffs and moves include a flood's. The final schedule took 15 minutes, with 135,831 operations and 412 MB of acknowledged input. Apart from those of refused visits, 181 operations
ended in a close that the manual describes, as after the exit of an agent or a full host. Three escalations failed for lack of resources while all agents or all full hosts were down.

**Overload.** 1,500 Telnet bots wrote and read back for 60 and 80 s beside the recorder, and in the second flood a proxy, a capture node and an agent were killed and a full host was paused.
On e4d91d46 all 89,949 of their replies were right. Of their 8,287 connections, 3,769 were refused before the login and 82 closed after it. The recorder's operations in open sessions took 19 ms at the median and 4.9 s at p99.
Thirty took over 10 s: a command up to 37 s, and a transfer up to 90 s ([overload-1](bugs/overload-1.md)). The checker counts a flood as a fault, so it did not flag those. One handoff was aborted by a divergence, which was not diagnosed.

## Finds

| | What happened | State |
|---|---|---|
| 1 | Without any fault, a returning visit could not download its own upload of over 64 KiB with `scp`. The emulator gave a short read at the end of what it held, so every replay diverged | Fixed in 59a698a0, and checked again |
| 2 | For 32 s after an agent's restart, the slots whose connections it had cut got no archive, since their host kept the old sessions. The loss of that host then lost departed visits: two in the run, and 4 of 20 in a reproduction | Fixed in fedf15cb; the reproduction loses none |
| 3 | After a Modbus voter wins, the former primary is reported as diverged in its state. That costs a voter, and changed no reply | Open |
| 4 | With the only switch down, a killed proxy that restarts first resets its logged-in sessions: 17 in one fault | Open. The brief allows it, and the [manual](../docs/migration.md) now says so |
| 5 | An agent paused for 1.3 s, and a second login restored the visit's archive elsewhere. The idle first connection closed at its next command. Nothing was lost | Open; seen once |
| 6 | A proxy that was killed during a flood had no standby for logged-in sessions. On 35e5ea69 about 520 were reset and none moved. On e4d91d46, 398 moved and about 90 were reset; only one standby took any over. On 4bf56c1b none was reset | Open; [known](known-limits.md#narrower-cases). The likely cause is `standby_timeout` on a starved machine |
| 7 | A visit left its slot, and 11 s later that host lost its machine. The slot had no current archive, so the visit was refused. Its record shows that none was begun, no warning was logged, and other slots of the host got theirs meanwhile. Another machine was down for 5 s as it left | **Open, and not diagnosed.** Five repetitions of those faults did not show it again |
| 8 | Logins stalled for over 10 s after the last fault, and then succeeded: 83 in the first run, and 22 in four later ones. Most were SSH logins to a slot that took just over 10 s, the timeout of its sshd's check; others, of up to 34 s, followed a restart of full hosts | None in the final schedule, on a quieter machine. The likely cause is [slot-start-1](bugs/slot-start-1.md) |

With five slots a host, 23 downloads of a large file failed with SFTP's `Failure`. That is the documented lack of resources, which the recorder at first counted as a close.

## Soaks

    decoybench run workloads/soak-visits.yaml --proxies 3 --agents 3 --random-faults 240 --fault-seed 1 --resource-interval 30s

A first soak, of 90357fc8, was stopped after 35 minutes, because that build's sandboxes slowed every lab on the machine. It has no result.

| Commit | Length | Faults | Sessions | Handoffs | Votes | Reads of state | Violations | Exit status |
|---|---|---|---|---|---|---|---|---|
| 5ebcfcab | 60 minutes | 240 | 18,482 | 812 | 5,898 | 17,054 | 0 | 1, for growth |
| **e4d91d46** | 11.5 minutes, without resources | 48 | 3,612 | 170 | 1,136 | 3,281 | 0 | 0 |

In the hour, 411 sessions were flagged, 409 of them for a reset. The report counts 404 failures during the eleven outages of two capture nodes, in which new connections are closed after 10 s. One session failed between faults.
On e4d91d46, 70 were flagged for a reset, 68 failed during such an outage, and two between faults. The failures between faults were not diagnosed. `decoybench` faults no switch or indexer, and erases no decoy host's disk.

Three of its 66 resources grew by over 5% from the middle third to the last:

| Memory, MiB | Medians of the thirds | Samples |
|---|---|---|
| agent-3 | 295, 276, 325 | It was restarted often, and stayed at 322 to 326 in its last 12 minutes. The other agents ended at 345 and 327 |
| cheap-host-2 | 112, 126, 143 | Steps between 93 and 153 |
| cheap-host-3 | 151, 117, 147 | Never restarted. It reached 175 in the first third, and later fell to 83 |

These look like a heap's high-water marks rather than a leak, but no profile was taken. The run is weak evidence either way, since its faults restart most nodes every few minutes.
Two proxies' goroutines returned to about 200 after a restart in the first third, and to as many as 360 in the last; that was not explained. An hour of visits without faults has not been run.

## Not checked

- An hour on the final commit.
- Power loss (P21) and the sync times themselves, which capture nodes report. A killed node keeps its page cache. SACK blocks (P18).
- Full and failing disks, archives and retention (P24, P28 to P37).
- Divergent decoys and typed fields (P42, P43, P46), hangs (P56), pacing and timing (P10, P59), and the peak (P7, P13 to P15).
- Cells, IPv6, several hosts, the packet splice (P79), virtual and external machines, and `--real` (P117 to P121).
- Logins that a visit creates, fairness, and most of each protocol (P84 to P89, P91 to P110).
- Sandboxes' isolation, attacks on containment, certificates and access control (P111 to P116, P122 to P124, P126 to P128, P130, P132 to P135, P137, P138, P146 to P148).
- Installation, upgrades, the console and the other exports (P150 to P157, P159 to P164, P166, P168 to P175, P177 to P180). [Upgrades](upgrade-check.md) have their own check.
