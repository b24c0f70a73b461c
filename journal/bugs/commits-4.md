# commits-4: a session that changed proxy forgot its rules

State: fixed

After a drain, a tester (a model) got a second alert, and an escalation that the rule's rate had refused.

**Cause.** The rules that a session had matched were in no checkpoint.

**Fix.** They are part of the conversation. The other fields of a connection and a relay were read for the same mistake. A relayed probe loses its time limit, but is then evicted like any idle session.
The rest are derived at the adoption, or affect only metrics, pacing and the forecast.

**Test.** `TestMovedSessionStaysLimitedByItsRule`.
