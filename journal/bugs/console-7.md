# console-7: a trigger's programs include those of the replayed login

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** the recording began at the claim, which a busy host received before the replayed shell had started.
- **Fix:** a claimed follower is told which inputs the emulator has answered, and records no program for them.
- **Test:** `TestJobOfAShellKeepsItsLineAndAReplayedLoginHasNoPrograms`.
