# clients-2: KILL returns OK whatever the server does (also clients-3, clients-11)

State: fixed

- **Found by** an independent tester (a model), as clients-2.
- **Symptom:** a killed connection committed; a forbidden KILL succeeded; concurrent connections were listed under each other's ids.
- **Cause:** the proxy replaced KILL by a ping and sent the real one later, as its target's user. Logins raced for `global_thread_id`.
- **Fix:** a slot's logins are serialized, and in a visit the server gets the KILL itself. On an external server, the ids of a source's other connections are translated. Without visits, the proxy still routes a KILL, for the same user only, and no later statement reaches its target.
- **Cost:** a slot's database logins take turns. With `return_ttl: 0`, `KILL QUERY` still fails silently after its target has changed its password.
- **Test:** `TestConcurrentMySQLSessionsGetTheirPublicIDs`, `TestKilledMySQLSessionRunsNoLaterStatement`, `TestServerDecidesKillsAndLoginsOfAVisit`.
