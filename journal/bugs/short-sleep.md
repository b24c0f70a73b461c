# short-sleep: the host's load decides what a refusal reverts after a short `sleep`

State: fixed

Found by an intermittent failure of `TestRefusalNamesThePartThatTookEffect` with the race detector. The refusal of
`for i in 1 2; do echo $i | tee /tmp/f; sleep 0.001; done; factor 91` named no completed part.

**Cause.** The emulator sends output and commits changes when all of its processes wait. A `sleep` that had elapsed
before that did not make them wait, so a later refusal also reverted the statements before it and dropped their output.
The refusal's description was true, but two emulators could answer the same input differently.

**Fix.** A `sleep` with a positive duration never ends in the `Run` that started it.

**Cost.** Such a `sleep` always waits for its timer's callback.

**Test.** The same test has a new case with a sleep of 2 ns, which fails each time without the fix.
