# retype-5: a refused, typed-ahead paste hung the next login

State: fixed

- **Found by:** an independent tester (a model), as retype-5.
- **How it showed:** in 5 of 10 runs, the next login's channel did not open.
- **Cause:** by the code, the line discipline had queued the paste's first lines, and the retyping erased its end mark.
- **Fix:** that of [retype-2](retype-2.md), which also ends the paste.
- **Cost:** none.
- **Test:** the case `refusal typed ahead` of `TestNextLoginHasTheWritesOfLinesWithControlKeys`. Without the fix, a login hung in a run of this and two other cases; that depends on timing.
