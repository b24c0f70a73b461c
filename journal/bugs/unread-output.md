# unread-output: clients that read nothing could exhaust a proxy's memory

State: fixed for proxies. A cheap host has no bound of its own.

Found by an independent tester (a model): about 15 MiB for each connection, of which a proxy admits 8,000.

**Cause.** Each window was bounded, and their sum was not. The same held for input that no program reads.

**Options.** Backpressure cannot bound the sum: a decoy may send 256 KiB on each channel and a link window before any credit, which is over 6 GB for 8,000 connections. Smaller windows would slow every download. So something must be closed.

**Fix.** Each second a proxy adds up its sessions' queues, SSH backlogs, link windows and unacknowledged bytes. Above 512 MiB it closes connections that have more than an equal share, ordered by their source's total times their silence.

Each client logs in, stops reading its socket, and has the emulator print 2 MiB on each channel. One proxy serves, and another is its standby. 26 shared cores of an AMD EPYC VM, one run each.

| Connections × channels | Build | Peak resident memory of the proxy and its standby, GiB | Of one of three cheap hosts |
|---|---|---|---|
| 1,200 × 4 | Before | 5.4, 3.1, still growing after 50 s | 8.2, growing |
| | After | 2.4, 1.1; 173 connections stay | 4.0 |
| 8,000 × 2 | After | 4.4, 5.3 | 8.4 |
| 8,000 × 10, whose commands are refused | After | 4.5, 3.7, with no eviction | 1.1 |

Both runs with 8,000 starved the proxy, so that all sessions moved to the standby and back. A connection with ten channels needs about 200 KB of live heap besides its buffers, and the collector doubles that.

**Cost.** A logged-in session can be closed. A few hundred downloads to slow clients through one proxy reach the limit too.

**Remains.** An emulator holds up to 1.3 MiB for each unread channel. Evictions free that, but only once the proxy has read its own share, so a starved proxy lets its cheap hosts grow first.

**Tests.** `TestUnreadOutputBeyondTheProxysLimitClosesOnlyItsConnections`, `TestFullBuffersCloseTheHeaviestAndStalledSessions`.
