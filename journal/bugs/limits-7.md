# limits-7: admitted uploads got no reply for up to 35 s

State: fixed

Found by an independent tester (a model), as a trigger of [overload-1](overload-1.md). On one CPU, 180 SFTP clients connect within 15 s and pipeline 64 writes of 32 KiB.

**Causes.**

- Admission let all of them in. Handshakes wait only for the log and gave most samples, so the median hid the stalls of admitted sessions. At its lowest it still admitted five connections a second for each proxy, and one fast interval made that twenty.
- The shell emulator held its mutex for a batch of 16 writes, each of which waits for its turn, so their replies left together.

**Fix.** The waits of sessions past their handshake have a median of their own. At 250 ms the gain halves in each interval, down to 0.01, and returns gradually. A delay that has built up through 125 ms needs 0.4 s of that, not 1.6 s.
A source adds at most two samples a second, since it can make its own commits slow. The emulator releases its mutex between inputs, and its reader takes several outputs at once.
With over 16 MiB of unanswered uploads in a proxy, each is read only 64 KiB ahead.

One run for each step, on one core of a 32-core AMD EPYC VM at a load average of about 100. The middle rows upload for 40 s, the others for 60.

| Build | Admitted | Waited over 10 s | Longest wait, s |
|---|---|---|---|
| Before | 180 | 154 | 34.6 |
| The mutex | 180 | 48 | 16.1 |
| Also the limit on reading ahead, and a lower floor of the gain | 180 | 49, 56, 93 | 18.3, 18.5, 15.1 |
| Also the halving | 167 | 61 | 15.0 |
| Also the separate median | 130 | 7 | 11.9 |
| Also the shorter confirmation; the last two with the samples for each source | 114, 96, 113 | 0, 0, 0 | 9.3, 7.2, 8.9 |

**A wrong guess.** The limit on reading ahead gained nothing here. The clients' windows never arrived: each ACK waits for a commit, which waits for an append to the visit's log, which takes four or more round trips on the starved CPU.
The limit stays because it keeps fast uploads from filling the [buffers](unread-output.md).

**Cost.** A third to a half of these clients are refused. While the replies to eight or more sources a second are slow, for whatever cause, a proxy with 32 connections admits almost nobody.

**Remains.** The margin is small. Admission cannot help if all clients log in first and then upload together.

**Tests.** `TestStalledSessionsStopAdmissionOnASmallMachine`, `TestSlowCommitsOfOneSourceStopNoAdmission`, `TestReplyDoesNotWaitForTheRestOfItsBatch`, `TestUploadOfABusyProxyIsReadOnlyAsItIsAnswered`.
