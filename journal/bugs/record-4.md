# record-4: a silent Modbus or S7comm connection cannot move

State: fixed

Found by an independent tester (a model), as record-4. It blocked `drain --wait`, and was reset with its proxy.

**Cause.** Such a connection waited for its first request before it had a relay, and only relays have checkpoints.

**Fix.** It has a relay at once, whose dormant machine has no decoy. The first request enters the visit and replaces that machine.

**Cost.** Silent connections are checkpointed. A first request that follows a checkpoint waits for one sync, so that no takeover repeats it.

**Test.** `TestSilentModbusConnectionSurvivesADrainAndATakeover`.
