# stock-6: a visit is served by a third-party server that has restarted empty

State: fixed for a restart that the agent sees

- **Found by** an independent tester (a model), with Redis and PostgreSQL.
- **Symptom:** `SET key value`, a kill and a restart of the server, and `GET key` returned nil.
- **Cause:** the visit's pin names only the decoy, and the agent noticed a closed port only if a session's dial failed.
- **Fix:** the agent probes each port of a third-party cheap host every 200 ms, and remembers how many refusals preceded each visit's connections. A connection that needs earlier writes is refused after a further one. A socket filter drops the SYN-ACK, so the server accepts nothing.
- **Cost:** a server that keeps its data on disk also ends its writing visits when it restarts, since no ordinary protocol tells the two apart. The host has about five half-open connections for each port.
- **Left:** a restart between two probes, a reboot whose kernel refuses none, one while the agent is down, and a visit that the agent has forgotten since its own restart or 32,768 other visits.

| Rejected | Why |
|---|---|
| An idle connection, whose end shows the server's | It blocks a server that takes one at a time, and login timeouts end it too |
| Complete connections as probes | Honeypots log each, and MariaDB and OpenSSH can block their source |
| Handing the visit off by its log | It would keep the value, but a session cannot start with a handoff. Not built |

**Tests.** `TestVisitIsRefusedAfterItsServerHasRestarted` and `TestProbeForARestartOpensNoConnection`. `TestKnownIssueOfAServerThatRestartsWithItsAgent` expects one case that is left.
