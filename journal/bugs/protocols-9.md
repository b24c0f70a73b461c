# protocols-9: a channel's close discarded unread stdin

State: fixed

- **Found by** an independent tester (a model), as protocols-9.
- **Symptom:** a program that read its stdin after the client's close got only the 64 KiB in its pipe.
- **Cause:** the close closed the pipe, and the queue behind it was dropped.
- **Fix:** stdin closes behind the queued data, or with the connection.
- **Cost:** the queues of up to 64 closed channels of a host stay in memory. Further ones are dropped as before.
- **Test:** `TestSSHChannelsBehaveAsWithSSHD`, case "stdin after a close".
