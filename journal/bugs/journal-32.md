# journal-32: a substring shows the machine's own name

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-32.

Translation replaces only whole values. The tester's case is fixed with [journal-31](journal-31.md): the value now comes from the machine.

**Open.** A value is still translated if no machine is free when it is first shown, if `escalate_unsupported` is off, or if a third-party cheap decoy
shows it. So is a SQL connection's id on an operator's server, which the greeting has shown. No translation can cover a hash or a substring.
Refusing the command, or every later handoff, would fail sessions that work today.

**Test.** `TestKnownIssueOfASubstringThatShowsTheNameOfAnExternalMachine` is expected to fail.

**Second reader** (a model, by reading). Agreed for a third-party decoy, a connection id and a PID. Left to try for `mktemp`, the tested case: the delta has the name that the attacker saw, so a substitute could create that name on the machine instead of drawing another.
