# An independent check of cells, indexers and commits that travel with the log

A model that wrote none of these drove labs of two and three cells with paramiko, psycopg2 and a Modbus client, and compared the replies and the log with what each client had sent and been confirmed.
The builds were 96d53348 and c3c14bee, on a shared 32-core VM at a load average of about 100, so only outcomes were judged.
Random faults under load broke no promise. Three scenarios that were derived from the code did.

## Under load

In four runs, 33 clients appended numbered values and read them back, through successive and overlapping connections, on emulators and in slots. Meanwhile two readers listed the sessions,
one through the indexers and one with its own index, and a following Cowrie export was killed every 10 to 30 s. The runs had 43 steps of faults and changes:

- One machine in each cell, or one owner in each group: killed, or restarted with an empty or old disk. The machines were also paused and cut off.
- A whole cell: killed, paused or cut off, once for 35 s and once together with the switch. Also two of its machines, or all its proxies, capture nodes, indexers or agents.
- A whole group of owners, the switch, and every node at once.
- Drains and their undoing, during those faults. A merge that one machine missed, and then the cell's removal.

| Promise | Check | Result |
|---|---|---|
| A confirmed write is read by every later connection of its visit, or that is refused ([visits](../docs/visits.md#faults)) | 21,459 writes and 23,911 reads in 5,263 connections of 433 visits | None was missing. No visit was refused after the faults |
| No input runs twice, and no byte has two values ([migration](../docs/migration.md#commits)) | No read may repeat a value, and each read of a file extends the longest earlier one | No violation |
| Every answered input is in the log ([guarantees](../docs/guarantees.md)) | 43,921 SSH and Modbus inputs: SSH by text, and both by count. The wire bytes of 560 connections, among them all of these protocols that failed after an answer | No violation |
| A read is complete or names what is missing ([analysis](../docs/analysis.md#indexers)) | 577 listings during the faults, each against the inputs that had been answered before it began | 515 succeeded and were complete, with no session twice. 62 failed and named a cell |
| Indexers answer as one index does, and an export has each event once | Their final list and the resumed export against a new index: 111,528 events | Equal, but for one event that was logged between the two exports |
| An agent's report reaches its session | 666 programs with distinct arguments | Each was exported once |

The 135 connections that closed in mid-session were not judged one by one. One run had no SQL visits, because the check dialed a wrong address, and used a `return_ttl` of 20 s.

## Scenarios

All that change a cell used a `return_ttl` of 20 s.

| Promise | Check | Result |
|---|---|---|
| Reads name a missing cell | 21 kinds of listing and export, without the cell's indexers, and without two of its capture nodes | All exited with 1. Two named the incomplete sessions instead of the cell |
| A loss of records is reported | Every disk of a cell erased, in a busy and in a quiet lab | Reported in the first. [cell-erased](bugs/cell-erased.md) |
| A visit follows its cell's change ([cells](../docs/cells.md#changes)) | 64 visits, idle or returning, small or large, on emulators or in slots, for 50 s after a drain | All kept their files |
| One machine in each cell may be down | The same without the first proxy of each cell, and with owners cut off | [cell-move-files](bugs/cell-move-files.md). Visits whose logins had waited for longer than `return_ttl` expired, as documented |
| A proxy without the current settings gets no flows | It misses a drain while cut off, paused, or killed | [cell-stale-proxy](bugs/cell-stale-proxy.md) if it restarts without controllers |

Two scenarios passed at first for the wrong reason: in one the proxies returned in time, and in the other `md5sum` moved each visit into a slot, which hides the loss of its deltas.

Not checked: power loss, several switches, adding a cell, cells whose own agents own the visits, the archive, MySQL, Telnet, and `--real`. Commits, binary views and the wait of a login for its
first commit were checked only through the load above. The shared sync of paced handshakes was removed between the two builds.
