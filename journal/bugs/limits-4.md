# limits-4, standby-gap: load removed every standby

State: fixed

Fault checks had shown logged-in sessions being reset by a kill on a starved machine. A tester (a model) found a trigger: 40 uploads on two CPUs, with 30 idle sessions.

**Cause.** Uploads and small commits shared one connection, and a standby was released once any batch was 150 ms old. A released standby slowed no upload, so it stayed late,
and its next term needed a lag of 50 ms and a delay of up to 6.4 s. A session that changed its standby had none during the copy.

**Fix.** [The channel to a standby](../standby-channel.md) has a second connection for large commits, releases only a silent standby, takes it back when it answers, and
keeps it until the next has its copy. `health` and `sessions_without_standby` report the sessions that have had none for a second.

**Cost.** Uploads are replicated under overload too, and are slower there. A large commit takes a second round trip. On busy machines a pause is detected up to 2 s later.

**Remains.** A session has no standby from its adoption, or its standby's failure, until its copy is complete, and for one round trip when it changes its standby.

**Tests.** `TestUploadsToASlowStandbyLeaveEverySessionProtected`, `TestHealthReportsSessionsWithoutAStandby`, and the simulations in `internal/cluster/commit/overload_test.go`.
