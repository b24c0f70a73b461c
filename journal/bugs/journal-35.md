# journal-35: an unread SSH channel is truncated and killed

State: fixed

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-35: with 16 MiB unread on one
channel while another ran a command, the first ended with an invented `KILL`.

**Cause.** All channels share one ordered link, which had no flow control for each channel. The same cause let these block the
other channels: a terminal's unread input, the 33rd paused stdin of a host, an emulator's full stdin, and 512 SFTP requests whose
replies were unread. The 65th closed channel of a host lost its unread input.

**Fix.**
- A decoy requests a credit for each 128 KiB of a channel's output, and stops at two unanswered requests. The proxy answers unless
  the channel's output waits for the attacker. Requests are counted, not bytes, because translation changes lengths.
- A decoy that takes no input waives credits, since they travel behind that input. Only a replay gets that far.
- An input pause is state of the leg, and no longer an output that opens an exchange. The session holds back that channel's inputs,
  so its window closes. The pause needs no timer and no limit for each host.
- As in sshd, a close is answered once the input has been read, so `max_sessions` bounds such channels.

**Rejected.** A pause message for output: what is in transit, several MiB for each channel, would have no small bound.

**Cost.** Two small messages for each 128 KiB. A connection's backlog may reach 48 MiB with 74 stalled channels (16 MiB before).
One SFTP channel has 64 requests in flight (512 before). A channel counts towards `max_sessions` until its close is sent, as in sshd.

**Tests.** `TestBackpressureOnAChannelBlocksNoOther`, `TestBackpressureOnAnExternalHostBlocksNoOtherChannel`, `TestStalledChannelDoesNotBlockOthers`.
