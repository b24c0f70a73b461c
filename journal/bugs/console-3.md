# console-3: an escalation leaves no trace

State: fixed

Found by an independent tester (a model), as console-3. The console pointed to a transcript that had no such attempt.

**Cause.** A session whose handoff had failed ignored the request.

**Fix.** It can now be handed off after a refusal. Otherwise the attempt is logged with its obstacle.

**Cost.** None.

**Test.** `TestImpossibleEscalationIsLoggedWithItsCause`. It was not repeated in a browser.
