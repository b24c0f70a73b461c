# saved-servers-2: the timeout of a snapshot, or of its connection to a database, destroyed the slot

State: fixed for snapshots, suspensions and dials

- **Found by:** a model, by reading. Three attempts on a cluster had not reached it; a test of one sandbox then did.
- **How it showed:** while the guest was busy for 2 s, a dial or a snapshot whose context had ended closed the control socket, and the slot was gone.
- **Cause:** a request that has no reply a second after the end of its context closes that socket, since the reply would be taken for the next one's. A flush dials with a timeout of 3 s, and snapshots are now taken at any moment.
- **Fix:** a dial returns at the end of its context, and discards the late reply. A snapshot or suspension closes its pipe instead, and gives the guest 30 s to answer. A database whose processes are all stopped is not dialed at all, which saved logins 6 s for each attempt.
- **Cost:** one goroutine for each dial.
- **Left:** other requests with a login's context, such as `EnsureAccount`, still end a guest that is a second late.
- **Test:** `TestTimeoutOfASnapshotOrOfItsDialKeepsTheSlot`, `TestStoppedDatabasesStayDownAndDelayNoSnapshot`.
