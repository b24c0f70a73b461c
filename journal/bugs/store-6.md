# store-6: writes through an SSH tunnel were rolled back

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs.
- **How it showed:** a row that was inserted through a forward to the slot's database was gone after an eviction or the host's loss, and the login succeeded.
- **Cause:** the proxy guessed from the text of inputs whether a slot had writes, and a forward's data counted as a read. The visit never became dirty, so it had no archive and could start over.
- **Fix:** any slot that runs an attacker's code counts as written from its handoff on. Only a controller's function codes, and a generic protocol's `read_only`, still show that a slot is unchanged.
- **Cost:** a visit that has only read is now archived and suspended like any other. If its slot is lost without an archive, as on a whole or external machine, it is refused until it expires, where it started over. A connection that cannot follow another into its slot closes at its next command, not at the first write.
- **Test:** `TestWritesThatResembleReadsSurviveTheLossOfTheirHost` covers the cause.
