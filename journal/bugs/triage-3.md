# triage-3: `ran` spread to other sources' files of the same size

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** an upload of over 256 KiB that nobody had started was listed as run.
- **Cause:** a decoy reports such a file by its size, and the index took any machine's report of that size.
- **Fix:** that of [triage-2](triage-2.md), which also hashes a file whose content is not recorded. In the remaining guess, a size stands only for an upload of the same session.
- **Test:** `TestSizeIdentifiesOnlyAnUploadOfItsSession`, and the large file of `TestProgramsHaveTheHashesOfWhatTheyRun`.
