# transfers-1: pipelined SFTP writes before an EOF or a FIN apply only partly

State: fixed

Found by an independent tester (a model), as transfers-1: after 60 confirmed writes and an EOF, replays diverged and the visit was lost.
The project had recorded the FIN case, in which 63 of 150 writes applied.

**Cause.** sftp-server exits at the end of its input without finishing its buffered requests, while the emulator answers all.
After a FIN, the first reply also failed to be written, which ended the session with requests in its queue.

**Fix.** An EOF, a close or a half-close waits for the replies to the channel's requests. It thus follows them in the transcript,
and in each replay. After a FIN, up to 8 MiB of SFTP replies are discarded. As under sshd, unconfirmed requests
may still be dropped after a reset, or when another channel prints after the FIN.

**Cost.** A channel whose request never returns, such as the open of a FIFO, stays open until its connection ends.
The log has the discarded replies.

**Test.** `TestPipelinedSFTPWritesPrecedeTheEndOfInput`.
