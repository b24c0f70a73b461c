# channels-1: a risky multi-line command on stdin delivers its giveaway

State: fixed

Found by an independent tester (a model), as channels-1, in 10 of 10 sessions. The log reported a vote that a clean reply had won.

**Cause.** A script's lines are voted on from a risky one until there is output. The login message counted as that output, and
an EOF that completes the command is no line.

**Fix.** The first line's output no longer ends a risky command. Output that follows its EOF is judged before it is sent, and a giveaway starts a vote.

**Cost.** If a script's first line is risky, its next line with output is voted on too.

**Tests.** `TestLoginMessageDoesNotEndARiskyCommand`, `TestRiskyCommandThatEOFCompletesIsVotedOn`.
