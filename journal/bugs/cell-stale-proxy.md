# cell-stale-proxy: a restarted proxy asks the owners of before a change

State: fixed

- **Found by:** a model, in the [fault check of cells](../fault-check-of-cells.md).
- **Reproduction:** `lab up --cells 2 --full 6 --return-ttl 20s`. Twenty-four sources write a file and read it in a new connection every 1 to 3 s. Kill proxy-1, run `drain cell-2`, and wait 45 s.
  Pause the controllers, and restart proxy-1. In the next 10 s, 22 reads got `No such file or directory`. The other 232 reads after the restart had the file.
- **Cause:** the proxy starts from its stored settings, and the owners that those name have expired the moved visits. `settingsLag` allowed 10 s behind the switches, counted from
  the first probe that this process sees, and not from the change.
- **Extent:** the proxy must miss a change of the owners for over `return_ttl`, and then lack the controllers. After a partition or a pause with working controllers, all 508 reads were right.
  What becomes of a write on the empty machine was not checked.
- **Fix:** a probe carries the version that the switch has had for 10 s, or its first one, and a proxy behind that is not ready. All 348 reads after the restart were then right.
  The alternative, to allow no lag until a proxy has once been level with a switch, misses a long pause.
- **Second fix:** the same 10 s remained if every switch had missed the change too. The owners now [refuse such a proxy](../visit-moves.md#proxies-that-have-missed-a-change).
- **Test:** `TestVersionIsRequiredAfterTheLagTimeout`, `TestProxyBehindTheSwitchesTakesNoFlows` and `TestProxyThatHasMissedADrainGetsNoEmptyMachine`.
