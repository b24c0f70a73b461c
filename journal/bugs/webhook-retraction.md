# webhook-retraction: a webhook kept a void escalation

State: fixed

Found by a developer (a model), as a remainder of [follower-retraction](follower-retraction.md).

- **Cause:** the sender ignored retractions. A successor's escalation could also get the void one's `id`, so that a receiver dropped it.
- **Fix:** a void escalation gets a `retraction`, and an `id` includes an epoch above 0. A URL is not retracted: it is sent once for all sessions, and was really named.
- **Test:** `TestVoidEscalationIsRetractedAndItsSuccessorHasAnotherID`.
