# recovery-4: a slow `reset_command` reset the machine during a later visit

State: fixed

- **Found by:** an independent tester (a model), as recovery-4.
- **How it showed:** a confirmed write vanished after the agent had been killed during a reset, or after a step under timeout(1) had passed `start_timeout`.
- **Cause:** only the command's process group was killed, and only by the agent that had started it.
- **Fix:** each run has a random environment variable, which a file in the agent's directory holds until the run succeeds. A failure, and the next reset, kill every process that has it.
- **Cost:** a scan of `/proc` after an unfinished run. Work that a command passes to a daemon or another user is beyond the agent's reach.
- **Test:** `TestCanceledResetCommandLeavesNoChild`, `TestResetEndsTheCommandOfAnEarlierAgent`.
