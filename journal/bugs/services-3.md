# services-3: `systemctl` does not control the databases

State: fixed

- **Found by:** a model that tested an address with several services as a client.
- **Cause:** the image's `systemctl` is a script that knew only the imitated daemons and the units that it had started. The host starts a database with its own scripts.
- **Fix:** the state of these units is that of the server's process. `stop` first connects, which replaces an imitation, and `start` runs the server as the host does.
  An archive names the servers that were down, and only a reboot starts them.
- **Left:** the proxy still accepts a connection to a stopped server's port, and closes it at the login.
- **Test:** `TestSystemctlControlsTheDatabases`.
