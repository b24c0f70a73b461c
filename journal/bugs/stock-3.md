# stock-3: a handoff from a third-party database loses a confirmed COMMIT

State: fixed

- **Found by** an independent tester (a model), with Debian's PostgreSQL as a cheap decoy and psycopg2.
- **Symptom:** `INSERT`, a read of over 512 KiB, and `COMMIT`. A second connection was handed off, verified, to a machine without the row. The loss of the first connection's proxy did the same without the read.
- **Cause:** `COMMIT` changes nothing by itself, so it counted as a read. The visit's log ended with the `INSERT`, apart from the attempt to log reads at the close, and the replay rolled it back. A shell has the same case in the `done` of a loop that writes.
- **Fix:** once a connection has written on a third-party decoy, an input that can complete that write counts as one too. It is logged before its reply, or the visit stays on its server. For SQL that is everything but one plain query, and for a shell every line.
- **Rejected:** every input after the first write. The reads of a connection pool would then end the handoffs of a generic visit.
- **Cost:** one append for each such input. A transaction that only reads over 512 KiB, on a connection that has written, keeps later connections on the server.
- **Tests:** `TestCommitOfAThirdPartysWriteIsLoggedOrPinsTheVisit` and `TestOnlyAPlainQueryCannotCompleteAWrite`.
