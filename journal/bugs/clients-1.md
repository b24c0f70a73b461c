# clients-1: a committed row holds another UUID than the client inserted (also clients-14)

State: fixed

- **Found by** an independent tester (a model), as clients-1.
- **Symptom:** after `select uuid(), now()`, an INSERT of that UUID stored the replay's. In a pipelined batch, the replay diverged instead.
- **Cause:** only the bare call was declared transient, so other forms were mapped and translated. A batch is verified under the rules of its last statement.
- **Fix:** no UUID of a statement without a write is mapped, and `transient` covers only its rule's types. The emulators answer only a bare call that ends its batch, so that a comment or another statement cannot select other rules.
- **Cost:** the other forms escalate.
- **Test:** `TestUUIDOfAStatementWithoutAWriteIsNotMapped`, and `TestEmulatorMatchesTheServer` of both emulators.
