# triage-4: `ran` was false for scripts that an interpreter was given

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** `sh /var/run/a`, `bash -o pipefail a` and `mv a b; sh b` left the script as not run.
- **Cause:** the index compared an argument's text with a resolved path, and took an option's value for the script.
- **Fix:** that of [triage-2](triage-2.md). The recorder resolves the arguments in the sandbox, and takes the first that is a file, or else the standard input.
- **Remains:** the recorder has no table of each interpreter's options. A file that is an option's value, as in `bash --rcfile FILE script`, counts as the script.
- **Test:** `TestProgramsHaveTheHashesOfWhatTheyRun`, with 23 forms.
