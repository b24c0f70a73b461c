# revisit-4: a full SQL server reported the right password as wrong

State: fixed

- **Found by:** an independent tester (a model), as revisit-4.
- **How it showed:** at `max_connections`, logins got `Access denied`.
- **Cause:** every failure of the account script counted as a locked account.
- **Fix:** a server that is full or stopped fails the query, and the proxy then closes the login without a verdict.
- **Cost:** the client gets a close instead of the server's 1040 or 53300.
- **Test:** `TestVisitLogsInWithItsOwnCredentials`.
