# owners-2: a returning switch drops sessions that have moved back

State: fixed

Found by an independent tester (a model), as owners-2: 16 of 30 sessions were reset without a record.

**Cause.** The report of a loss named flows without a time, and could arrive after they had returned.

**Fix.** It carries the age of the loss, and spares connections that arrived since. No clocks are compared.

**Cost.** None.

**Test.** `TestLateReportOfALossSparesReturnedSessions`.
