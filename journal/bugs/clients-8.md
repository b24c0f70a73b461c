# clients-8: now() changes inside one PostgreSQL transaction

State: fixed

- **Found by** an independent tester (a model), as clients-8.
- **Symptom:** its value changed at a handoff.
- **Cause:** no replay restores a transaction's time.
- **Fix:** the emulator shows the time only of a transaction that ends with the same exchange.
- **Cost:** `now()` in a block escalates.
- **Test:** `TestEmulatorMatchesTheServer/volatile_results`.
