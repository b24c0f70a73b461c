# spec-21: Cowrie events lack documented fields

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** the export was not compared with Cowrie's list of events.
- **Fix:** it has `duplicate`, `destfile`, `orig_ip`, `orig_port` and `late`, and the events `cowrie.client.size` and `cowrie.client.var`. `docs/exports.md` lists the events that have no equivalent.
- **Test:** `TestEventsHaveCowriesDocumentedFields`, `TestOnlyLaterFilesWithAContentAreDuplicates`.
