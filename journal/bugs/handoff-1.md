# handoff-1: a replay repeats an old write after a newer one

State: open

Found by an independent tester (a model), as handoff-1. `sleep 2; echo old > f; sleep 60` overwrote another channel's later write after a
handoff or a failover. Ctrl-C also overtook writes (handoff-2, visits-16) and output (handoff-10).

**Cause.** A replay ordered an input only after the exchanges that had ended before it.

**Fix.** An input or a promotion waits until the follower has printed what preceded it, and has had the time of each silent write plus a
margin. Commands that slept at the same time keep their distance. A lost slot with such an overlap is not replayed (handoff-16). My first
version took delivery times, so it replayed the delay of votes, which the simulator found. A model with a file then failed about 300 of
5,000 seeds, for concurrent sleeps and for a held write that was recorded after a later input.

**Cost.** A late replay takes as long as the sleeps in it. A bundled slot must also answer a barrier, once its programs have
blocked, at the first sleep of a command and after each margin. The first version missed programs that waited for an intercepted system
call, in 9 of 60 runs. A slot with a real sshd answers barriers too.

**Fix for your own machines.** They answer no barrier. Before an input that overlaps or interrupts a command with an expected write, the agent now repeats the
[state check](../state-check.md) until the files match, for up to 5 s. Each check costs a login. It compares a mode that the visit has set, but no other, which depends on the machine's umask. A timeout, or a check that fails, ends the replay. It first went on, since the machine may be ahead of the emulator instead, and so took a timeout for evidence. Such a machine now costs the handoff.

**Open.** A write that the check cannot see, such as a `touch` or one that restores the same content, can still be reordered. This needs a session that found no slot, or a program
that blocks on stdin. The check before the promotion then costs only the handoff, unless the late write follows it too. SSH reports nothing between a silent command's
start and its end, and no finite margin suffices. Waiting for that end would never hand off `echo > f; sleep 600`. Not tried: polling `/proc` through a
second channel, which would put programs that the attacker never ran into that machine's process list, PIDs and logs.
`TestKnownIssueOfASlowMachineWithoutBarriers` shows it.

**Test.** `TestReplayKeepsTheOrderAndTheRefusalsOfWrites`, `TestSchedules`,
`TestReplayGivesASilentWriteItsTime`, `TestPromotionWaitsForASilentWrite`, `TestReplayedInputFollowsTheTextBeforeIt`,
`TestSlowSlotDelaysTheInputThatFollowsASilentWrite`, `TestBarrierFollowsTheSilentWriteOfABusyProgram`,
`TestRealOpenSSHAnswersBarriers`, `TestInputWaitsForTheSilentWriteOfASlowExternalMachine`, `TestInputDoesNotOvertakeAWriteThatAnExternalMachineHasNotShown`, `TestRenderedCheckNoticesAMissingChmod`.

**Second reader** (a model, by reading). Proposed the repeated check, and agreed that a write stays which changes nothing that the check can see.

| Option for the open case | Assessment |
|---|---|
| A longer wait | It moves the bound. A machine that is ahead of the emulator never matches, so each second is added to its handoff |
| Waiting for the command's end | Never hands off a command that keeps running |
| Checking owners and times too | The emulator changes no owner. A time that `touch -d` has set could be compared, which is unfinished. Any other is the replay's own |
| Polling `/proc` through a second channel | Possible, with the traces named above. A shell that sleeps on its disk looks like one that has blocked |
| A program of ours on the machine, which answers barriers | Exact, but an external machine is by definition one that runs none. A bundled guest is that option |

**Review of the options** (another model, by reading, before modes were compared). A fix is laborious for a write that changes a mode, an owner or a time. By SSH alone it is impossible for the others, since no finite wait tells a slow machine from a finished one. An optional program on the machine would close both, so the limit is a decision of design.
