# credits-7: psycopg's pipeline hangs over TLS

State: fixed

Found by an independent tester (a model), as credits-7. A real PostgreSQL did not stall the same client.

**Cause.** The proxy sent TLS records of 16 KiB, and PostgreSQL at most 8 KiB. libpq apparently leaves the rest of a longer record in
OpenSSL's buffer, and then polls the socket.

**Fix.** The adapter writes at most 8 KiB at a time under TLS.

**Cost.** One system call for each 8 KiB.

**Test.** `TestTLSRecordsHaveAtMostTheSizeOfTheServersBuffer`.
