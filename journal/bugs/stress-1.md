# stress-1: one `scp -r -t` crashes every cheap host

State: fixed

- **Found by** an independent tester (a model), as stress-1.
- **Symptom:** nested directory records overflowed the stack, and each failover carried the command to the next host.
- **Cause:** only the length of the path ended the recursion, and a path of 4,095 bytes stops growing. Failover tried five emulators.
- **Fix:** `scp` refuses more than 64 levels, and arithmetic more than 256. After two emulators have failed with no output in between, the session moves to a full machine. If none can take it, the failover continues in the cheap tier as before, because closing it would also end the innocent sessions of two failed hosts. A voted input still reaches three emulators at once.
- **Cost:** such commands, and sessions that lose two emulators in a row, take a slot.
- **Test:** `TestDeepOrSlowCommandIsRefused`, `TestInputThatCrashedTwoEmulatorsRunsOnAFullMachine`.
