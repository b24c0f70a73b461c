# handoff-19: with `--real`, a counter is translated as a PID

State: fixed

- **Found by** an independent tester (a model), as handoff-19.
- **Symptom:** two numbers of a `while` loop were swapped.
- **Cause:** every number that `echo $VARIABLE` printed was translated.
- **Fix:** the verifier remembers each variable's last assignment, and excepts arithmetic and the results of counting programs. Translating only variables known to hold a PID was rejected, since PIDs also come from files and `read`.
- **Cost:** a counter is still translated on a line that also prints another variable.
- **Test:** `TestComputedVariableIsNotTranslated`.
