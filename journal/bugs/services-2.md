# services-2: local clients of a database are not checked against the persona's passwords

State: open

- **Found by:** a model that tested an address with several services as a client.
- **Cause:** the proxy checks passwords, and the slot's servers trust their peers. A slot does not have the persona's passwords.
- **Untried:** giving each account the password of the visit's login, and requiring it from loopback addresses.
- **Test:** `TestKnownIssuesOfDatabasesBesideAShell`.
