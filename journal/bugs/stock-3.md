# stock-3: a handoff from a third-party database loses a confirmed COMMIT

State: fixed

- **Found by** an independent tester (a model), with Debian's PostgreSQL as a cheap decoy and psycopg2.
- **Symptom:** `INSERT`, a read of over 512 KiB, and `COMMIT`. A second connection was handed off, verified, to a machine without the row. The loss of the first connection's proxy did the same without the read.
- **Cause:** `COMMIT` changes nothing by itself, so it counted as a read. The visit's log ended with the `INSERT`, apart from the attempt to log reads at the close, and the replay rolled it back. A shell has the same case in the `done` of a loop that writes.
- **Fix:** the first one counted SQL other than a plain query, and each line of a shell, as a write once the connection had written. [stock-4](stock-4.md) replaced that with every statement and line.
- **Rejected:** the same for generic protocols, whose `read_only` is the operator's statement. The reads of a connection pool would then end their handoffs.
- **Tests:** `TestCommitOfAThirdPartysWriteIsLoggedOrPinsTheVisit` and `TestStatementIsAKnownReadOnlyBeforeTheFirstWrite`.
