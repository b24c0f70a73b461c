# services-3: `systemctl` does not control the databases

State: open

- **Found by:** a model that tested an address with several services as a client.
- **Cause:** the image's `systemctl` is a script that knows only the imitated daemons and the units that it has started. The host starts a database with its own scripts.
- **Untried:** reading the servers' PID files for the state, and passing `start` and `stop` to the host, which must then also keep an imitated or restored server down.
- **Test:** `TestKnownIssuesOfDatabasesBesideAShell`.
