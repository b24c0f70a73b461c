# field-2: the checker rejects a handoff that precedes the first primary

State: fixed

- **Found by:** a model, in one session of an overloaded run of `field.yaml`: "epochs are not consecutive", "epoch 1: expected epoch 0".
- **Cause:** a visit's second login handed the first connection off while its emulator was still opening. The log then has no `Attach`, and its first owner is the commit of epoch 1. The state machine reproduces this with `Yield` before `HandleLegOpened`. The run's evidence was not kept, so the cause is inferred from the message, which no other order of records gives without a lost record.
- **Whose fault:** the checker's. No byte had been delivered, and the commit preceded the greeting. The first guess, a trigger as the first input, was wrong: inputs wait for the greeting.
- **Fix:** the first owner record may be a handoff with epoch 1. It is checked as any other handoff, and a reply before it is still a violation.
- **Test:** `TestHandoffBeforeTheFirstPrimaryHasOpened`.
