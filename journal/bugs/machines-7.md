# machines-7: a command whose channel the real sshd refuses never ends

State: fixed

Found by an independent tester (a model), as machines-7.

- **Cause:** the refusal was returned from `Write`, whose error the relay discards with the rest of the batch.
- **Fix:** the channel is closed, and the batch continues.
- **Cost:** the client sees a close where sshd refuses the open, which the proxy has already confirmed.
- **Test:** `TestRefusedChannelsAreClosed`.
