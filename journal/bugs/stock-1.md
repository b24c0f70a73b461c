# stock-1: over IPv6, a forward to `localhost` or the machine's own address failed

State: fixed

Found by an independent tester (a model).

- **Symptom:** "Name or service not known" and "Network is unreachable", although the visit's shell reached both.
- **Cause:** `getent` resolves no IPv4 name while `eth0` has only IPv6, and every IPv6 address but `::1` was refused.
- **Fix:** the lookup ignores the interfaces, and the machine's own address is local.
- **Test:** `TestForwardReachesTheMachinesOwnServices`.
