# analysis-10: digest filters returned the wrong sessions

State: fixed

Found by an independent tester (a model), as analysis-10. Digests of short texts matched nothing, and ignored the attempt.

- **Cause:** Only long texts were stored as digests, and pairs only as texts.
- **Fix:** Filters and pairs always use digests.
- **Cost:** Two more terms for each login. The index is rebuilt.
- **Test:** `TestDigestsSelectAsTheirTextsDo`.
