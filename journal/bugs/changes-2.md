# changes-2: removing a protocol from a full machine closed the visits in its slots

State: fixed

- **Found by:** the [test of random changes](../deployment-changes.md), which a model wrote.
- **How it showed:** after a full decoy's `protocols` lost `ssh`, each shell visit with a slot there was closed at its login, although its slot ran and had an archive.
- **Cause:** the agent applied the list to returning sessions too, with an error that neither waits nor restores.
- **Fix:** the list applies to new slots. A returning session is served while the host runs the protocol. After its restart without it, the login restores the archive elsewhere.
- **Test:** `TestVisitOutlivesTheRemovalOfItsProtocolFromItsMachine`.
