# trace-10: the former primary of a controller's session is reported as diverged

State: fixed

- **Found by** an independent tester (a model), in a recorded run under faults.
- **Symptom:** a Modbus session wrote a register, and a voter won because the primary was late. At the next vote the log had `holding_registers: byte 2 is 0xa5, expected 0x00` for the former primary, which was dropped. S7 has the same code.
- **Cause:** the state check compares a follower's memory with the deltas that it was sent. A primary is not sent its own.
- **Fix:** an emulator also expects its own writes. It still reports a missing one. An unexpected one is found by the comparison of its deltas' fingerprints, which every promotion of an emulator requires. The shell's emulator checks only the paths of the deltas that it was sent, and is not affected.
- **Rejected:** sending each delta back to its primary, which costs a message for every write.
- **Test:** `TestFormerPrimaryPassesTheStateCheck`. `TestStateCheckFindsMissingAndUnexpectedWrites` now expects an unexpected write only from a full machine.
