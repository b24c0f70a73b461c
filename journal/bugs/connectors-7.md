# connectors-7: with `--real`, each SMTP handoff logs the slot's own `main.cf` as the session's file

State: fixed for `main.cf`

- **Found by** an independent tester (a model), as connectors-7.
- **Symptom:** `sessions show` had `wrote /etc/postfix/main.cf`, which led `sessions top file-hash` with 68% of the sessions.
- **Cause:** a recording reports each file that changed after the sandbox was bound, and `postfix-bind.sh` runs after that.
- **Fix:** that time is moved to the end of the script. The slot keeps its recorder, which would show an exploit of Postfix.
- **Cost:** binding a Postfix slot waits for one tick of the kernel's clock, at most 4 ms at 250 Hz.
- **Left:** Postfix's daemons are still listed as programs of the session that made them start. The tester also saw `/run/systemd/units/.base` after `systemctl restart ssh`; adding it to `ignoredPath` is the fix left to try.
- **Test:** `TestSetupOfRealPostfixIsNotLoggedAsAWrite`.
