# known-3: a file gets the modification time of its replay

State: fixed

Found by a model, as known-3. `stat` was 15 s off after a failover.

**Cause.** A replay carried no times.

**Fix.** An input that is over 500 ms late carries its original time. A slot moves the times of that interval back before its next input,
and the emulator subtracts the lag. The earlier attempt changed the message encoding; here it is a field that older decoys ignore, so a
rolling upgrade works. Linux cannot set change and birth times, and external hosts restore nothing.

**Cost.** A late replay scans the slot's changed files once for each 100 ms of original activity.

**Test.** `TestFileTimesSurviveALateReplay`, `TestReplayedFilesHaveTheirOriginalTimes`.
