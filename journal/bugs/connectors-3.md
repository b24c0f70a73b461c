# connectors-3: after a packet splice, SMTP rejects the password that `any_password` has accepted

State: fixed

- **Found by** an independent tester (a model), as connectors-3.
- **Symptom:** with `packet_splice`, AUTH with the chosen password got 535 after a handoff.
- **Cause:** the agent parses a spliced session. It has the persona's accounts, but cannot ask the visit's owners for the chosen password.
- **Fix:** an SMTP session is not spliced if its persona has an SMTP account with `any_password`.
- **Cost:** those sessions are relayed between sockets, as by default, even once they have logged in.
- **Test:** `TestSMTPAcceptsTheChosenPasswordWithThePacketSplice`.
