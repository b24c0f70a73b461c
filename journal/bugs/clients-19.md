# clients-19: the SMTP emulator accepts repeated parameters

State: fixed

- **Found by** an independent tester (a model), as clients-19.
- **Symptom:** 250 where Postfix answers 501.
- **Cause:** each parameter was checked alone.
- **Fix:** a repeated name escalates.
- **Cost:** none.
- **Test:** `TestRepeatedParameterIsUnsupported`.
