# triage-2: `ran` named the previous version of a path

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** after `printf ... > a; ./a`, the old content had `ran: true`, and the new one `false`. [triage-3](triage-3.md) and [triage-4](triage-4.md) are of the same kind.
- **Cause:** a program had only a path. The index guessed its content from the times of reports, and a file's report follows its run by up to a second.
- **Fix:** while the thread waits in `execve`, the recorder hashes the executable and an interpreter's script, unless they are the image's. The program's event has both, and the index looks the hash up.
- **Rejected:** hashing in the background, since the next command can overwrite the file. Reporting a file before its program, which leaves the guess for renames, links and large uploads.
- **Kept:** the guess, for the events of earlier releases, which would otherwise all become `ran: false`, and for a file past the limit of 256 MiB a visit.
- **Cost:** the first start of each version of a file waits for its hash. Each program's event grows by 20 bytes, and by about 100 for each such file. Index version 9 is built again from the log.
- **Tests:** `TestProgramsHaveTheHashesOfWhatTheyRun`, `TestPayloadHasRunIfAProgramHasItsHash`, `TestEvidenceEqualsTheRecordOfALoad`.
