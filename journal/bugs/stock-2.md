# stock-2: a forward to the machine's own port 25 or 23 was refused

State: fixed

Found by an independent tester (a model).

- **Symptom:** "Connection refused", until any program had looked at the network.
- **Cause:** imitated daemons start when a program first opens a socket, and the guest's own socket is not intercepted.
- **Fix:** a forward to a local address starts them, as the guest's other sockets do.
- **Test:** `TestForwardReachesTheMachinesOwnServices`.
