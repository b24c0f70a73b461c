# handoff-11: the end of an SFTP channel hangs the connection

State: fixed

Found by an independent tester (a model), as handoff-11. No later command was answered.

**Cause.** The close ended only one of the channel's pipelined exchanges, and later requests opened more.

**Fix.** It ends all, and input for a closed channel opens none.

**Cost.** None.

**Test.** `TestClosedChannelKeepsNoExchange`.
