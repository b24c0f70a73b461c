# record-4: a silent Modbus or S7comm connection cannot move

State: open

Found by an independent tester (a model), as record-4. It blocks `drain --wait`, and is reset with its proxy.

Such a connection waits for its first request before it has a relay, and only relays have checkpoints.

No fix has been attempted. `test/knownissues/record/04_silent_industrial_connection_never_moves.py` is expected to fail.
