# An independent check of late replays, quick failover, joint replays and commits

A model that wrote none of these drove default labs with paramiko, psycopg2, PyMySQL, smtplib and raw sockets, and compared the replies with what each client had been confirmed.
The builds were 3ac7ea78 to ef5a9c52, on a shared 32-core VM at load averages of 30 to 120. No confirmed write was lost, repeated or reordered, and no visit got an older state.

| Promise | Check | Result |
|---|---|---|
| A visit sees one machine | About 25,000 appends over SSH, SQL and Modbus, also from overlapping connections, while proxies, agents, hosts and capture nodes were paused, cut off or killed | No violation. A killed agent or full host closes returning sessions, as documented |
| An old slot never answers again | Eight pairs of faults with 12 visits each: a failover beside a silent node, a second failure, and the first node's return | No violation |
| A pause changes no answer | Times, PIDs, inode numbers and SQL identifiers before and after a pause of 2.5 s | [failover-times-1](bugs/failover-times-1.md) |
| Acknowledged input is on two machines | 192 Modbus and SMTP clients read their send queues while both proxies and a capture node were killed, in half of the rounds with the other two paused | Every acknowledged request was in the log |
| A late replay keeps the state | 220 random shell sessions, with files and PIDs compared across the handoff. Only 54 stayed on the emulator until the planned trigger | No difference, and no abort |
| Overlapping writers follow into one slot | 48 visits without a fault, and 108 with one | [reunion-2](bugs/reunion-2.md) |
| A busy session survives its proxy | Uploads, downloads, keys, rekeys, transactions, STARTTLS and forwarding through about 45 faults | No wrong byte. Sessions closed twice, when a proxy was killed while the other was still starting. [reservation-1](bugs/reservation-1.md), [slot-start-1](bugs/slot-start-1.md) |
| Overload hangs no admitted client | 240 connections a second for 30 s, on two cores | 1,244 served without a wait of 3 s, and 5,956 refused after 10 s. Logins worked at once afterwards, and at the usual speed after 12 s |
| The emulator answers as a slot does | 66 scripts with `chattr`, `pkill`, `gsub` and forwarding | Equal, apart from the client's merging of stdout and stderr. No other packet reached `internet` |
| Analysis agrees with the clients | Campaigns, filters, a backtest and the file list of a bundle, for 2,114 sessions | `perl -pe1 FILE` counted as a run of the file, which is fixed |

One reported mismatch was the check's own: it had drawn a source address twice. Power loss, drains, several switches, VMs and external hosts were not checked.
