# SQL adapters and emulators

## A subset instead of an engine

A handoff needs every earlier reply to match the real server's bytes, including column types, status flags and the source line in an error. An embedded engine such as SQLite answers more statements but matches none of that, and one wrong reply blocks the handoff for good. The emulators therefore parse a small subset and escalate on the rest. No engine was measured.

## Where identifiers are translated

A new slot's connection id and PID are small numbers, so translating every cell that equals one would corrupt counts. The codec is stateless, and a row does not describe its columns. Each row message therefore carries one class byte per column after its wire bytes.

The MySQL connection id is sent before the session has a decoy, and a returning attacker's first decoy is never verified. So each server connection swaps the id itself instead of using the verifier's map. A cancel carries no key at all: it is routed to the session, and the current decoy connection uses its own.

## What the differential tests found

Each emulator runs 5,000 generated queries beside PostgreSQL 15.18 or MariaDB 10.11.19. The adapters answer 450 and 304 mostly malformed handshakes beside them. No difference remains in these. The first runs showed:

| Finding | Change |
|---|---|
| MariaDB lists the variables of `SET NAMES` in an order that differs between server starts | The adapter sorts them |
| A cursor in a stored program sets `SERVER_STATUS_CURSOR_EXISTS` on a text result, which ended the exchange early | The flag counts only if the client asked for a cursor |
| Without autocommit, a `CREATE TEMPORARY TABLE` that fails as a duplicate starts a transaction; one that succeeds does not | Emulated |
| `uuid()` has a type name only for clients with extended metadata, so `mariadb` alone failed its handoff | Tests use four capability sets |
| PostgreSQL cites another source line for a stray `COMMIT` in a query with several statements | Both warnings are learned |
| MariaDB refuses an unknown user in the manner of an arbitrary account | Not emulated; the test server has one account |

## Cost

A speculative follower uses up a database server, which must then be restarted. The SQL scripts of `peak.yaml` alone, at scale 0.02 for 50 s on an overloaded host, took 177 CPU seconds on the full machines for 5 escalations, against 6 on the emulators and 19 on the proxies.

In a second run of 80 s at a load average of 310 on 32 cores, 20 of 22 escalations were handed off, 7 of them within 20 ms. The other two MariaDB followers had not run a command by the hold timeout. Ordinary exchanges had 45 ms of added delay at the median, so the run says little about latency.
