# services-4: a login to a database depends on the slot's client program

State: open

- **Found by:** a model that tested an address with several services as a client.
- **Cause:** the host reads a visit's accounts with the slot's own client, over the Unix socket. If that fails while the server runs, every account counts as locked. The flush before a snapshot uses the same client.
- **Rejected:** falling back to the persona's accounts. That would accept a password that the visit has changed.
- **Untried:** reading the accounts through the host's own adapter.
- **Test:** `TestKnownIssuesOfDatabasesBesideAShell`.
