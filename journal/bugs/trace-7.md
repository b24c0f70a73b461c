# trace-7: a busy visit lost all its files with its host

State: fixed

- **Found by:** a model that recorded clients' requests under faults. It is the main case of [journal-1](journal-1.md).
- **How it showed:** a visit that wrote once a second was refused after the loss of its full host, and lost even the files of an earlier, archived connection. In four recorded runs, that was 119 of 3,124 visits.
- **Cause:** a slot's write had one copy until a snapshot, which needed an idle slot, and each reply made the previous snapshot useless.
- **Fix, cost and tests:** [the slot's changes commit before its output](../slot-replication.md).
