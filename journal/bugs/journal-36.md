# journal-36: a filtered clock prevents every handoff

State: fixed

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-36.

**Cause.** `HasStableMatch` tried only ten values, so the emulator answered a `grep` of the clock that a replay answers differently.
Five other recorded cases were handed off, in one run each.

**Fix.** It runs the pattern's automaton with each time-dependent digit as "any digit" and as "every digit". The command escalates unless both agree.

**Cost.** More searches for a number in the output of `ps aux`, `free` or `date` escalate.

**Test.** `TestIrreproducibleResultEscalatesButIsAnswered`.
