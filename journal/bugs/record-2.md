# record-2: the sessions of a killed external decoy closed instead of failing over

State: fixed

- **Found by** an independent tester (a model), as record-2.
- **Symptom:** all sessions on a killed third-party emulator got a FIN.
- **Cause:** the kernel closes a dead process's sockets, which looked like the end of the conversation.
- **Fix:** at a close that the client did not ask for, the agent dials the port, and a refusal is a failure. A reset by a live external server now ends the session, as in a slot. On a full machine, a FIN during a command is still a close: that command may have stopped the service, and a failover would repeat it on other machines.
- **Cost:** one more connection to the server, and up to 10 ms, for each close that it starts.
- **Test:** `TestOnlyALiveExternalServerEndsASession`.
