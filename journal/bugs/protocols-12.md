# protocols-12: the SMTP emulator judged some messages differently from Postfix

State: fixed

- **Found by** an independent tester (a model), as protocols-12.
- **Symptom:** mail with 60 hops, or near the size limit, got the wrong code, and BDAT with long lines or stray CRs the wrong size. No handoff succeeded afterwards.
- **Cause:** the emulator knew only the size on the wire and bare line feeds.
- **Fix:** it scans the body, and escalates if hops, repaired lines or the queue file's size could change the reply.
- **Cost:** messages of about half the size limit or more take a slot if one is free.
- **Test:** `TestVerdictOnABodyEqualsPostfixOrEscalates`.
