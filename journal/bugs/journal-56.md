# journal-56: the suites switch shipped defaults off

State: fixed

The project had recorded that the fault tests lengthen the hold and turn `return_ttl` off.

**Fix.** These run beside them, with the shipped rules, hold, `return_ttl` and takeover:

- `TestEveryFaultWithShippedSettings`: SSH, PostgreSQL and Modbus clients read back their writes under 8 listed and 24 random faults. Any timeout fails it.
- `TestVisitsKeepTheirStateUnderFaultsWithShippedSettings`: returning and overlapping connections. With the executable of 151484b, it reported a lost file.
- `TestSessionsKeepTheirStateWhenTheirProxyAndSlotAreCutOffTogether`.

`test/faults` keeps its long hold, because it stops a proxy at exact steps of a handoff. The published peak figures were measured without visits.
