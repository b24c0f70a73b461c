# webhook-upgrade: a retraction named an ID that was never sent

State: fixed

Found by an independent tester (a model), by reading the fix of [webhook-retraction](webhook-retraction.md). Shown only by the test below.

- **Cause:** 151484b sent an escalation without its epoch in `id`. If a second takeover voided it after the upgrade, `retracted_id` had the epoch.
- **Fix:** the checkpoint records when it was upgraded. An earlier escalation is retracted under both IDs, since either release may have sent it. The former ID names no valid escalation: the same sequence number in a lower epoch is void.
- **Cost:** two optional fields in the checkpoint, and one retraction of an unknown ID in that case.
- **Test:** `TestEscalationIsRetractedByTheIDThatAnEarlierReleaseSent`.
