# handoff-5: unread stdin on one channel blocks the others

State: fixed

- **Found by** an independent tester (a model), as handoff-5.
- **Symptom:** past 2 MiB of unread stdin, no other channel of the connection got input, so a FIFO's reader could never start.
- **Cause:** the proxy granted window for all that it had sent to the decoy, whose one stream then blocked.
- **Fix:** after 0.2 s without progress the decoy asks the adapter to pause that channel's grants, and queues what is in transit. The request expires unless it is repeated. Slots and the client of a real sshd share this queue.
- **Cost:** up to 12 MiB for each of 32 paused channels of a host. Further ones, and terminals, still block.
- **Test:** `TestSSHChannelsBehaveAsWithSSHD`, case "unread stdin".
