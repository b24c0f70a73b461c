# store-7: writes that resembled reads were rolled back

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs.
- **How it showed:** a shell's history, a line submitted with Ctrl-O, `jobs -x mkdir` and `BEGIN NOT ATOMIC` were gone after an eviction, and the login succeeded.
- **Cause:** as in [store-6](store-6.md).
- **Fix:** any slot that runs an attacker's code counts as written from its handoff on. Only a controller's function codes, and a generic protocol's `read_only`, still show that a slot is unchanged.
- **Cost:** as in store-6.
- **Test:** `TestWritesThatResembleReadsSurviveTheLossOfTheirHost`.
