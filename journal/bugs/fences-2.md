# fences-2: a proxy that resumed during its takeover lost sessions and an executed command

State: fixed

Found by an independent tester (a model), as fences-2: up to 35 of 60 sessions after a pause of 2.5 s. An attempt at journal-7 had moved this race from 30 s to 2.4 s.

- **Cause:** The owner forwarded its queued input after the backup had read the log. The decoy then had more inputs than the checkpoint, and the successor's records voided them.
- **Fix:** A proxy notices a pause of over `loss_timeout` at each read and batch. It then forwards and logs nothing until its backups have finished any takeover and named the sessions that they took.
- **Cost:** Such a pause lasts a round trip longer, or as long as the takeover, or 1 s if a backup is silent.
- **Test:** `TestProxyThatResumesDuringATakeoverForwardsNoInput`.
