# channels-6: a PostgreSQL replication login gets an invented error

State: fixed

Found by an independent tester (a model), as channels-6: `psql replication=true` got `too many clients` or a closed connection.

**Cause.** Any error before AuthenticationOk counted as a failure to open the decoy.

**Fix.** Error 28000 is relayed if it concerns the attacker's own account or a replication request. It follows the proxy's password
check, whereas PostgreSQL sends it first.

**Test.** `TestReplicationLoginGetsTheServersError`.
