# triage-14: the next connection "wrote" the files of the previous one

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** a connection that ran `id` had the files that the previous one had written on an emulator. One that ran `chmod +x f; ./f` had written `f`.
- **Causes:** the first scan gave replayed files to the latest connection. And a changed mode looks like a write for a file that the slot has from deltas or an archive.
- **Fix:** a file that precedes the recording belongs to the leg that started it. One that was created by a delta or a restore, and not modified since, is not reported under the path that it had at the first scan. `mv` is followed, so a rename is reported within a second, with its input.
- **Rejected:** hiding by the visit's earlier reports in the index, whose order of arrival differs between indexes. Listing the files at the start of the recording, which is on the handoff's path.
- **Found by the generated load:** a script that was overwritten and run while its close was still queued belonged to its previous writer, in 2 of 4,600 facts. The recorder now reads that queue first.
- **Remains:** a rename of an inherited file by another program than `mv`, in a slot's first second, is not reported. An inherited file that an emulator's limit has kept out of the log has only its hash if it runs.
- **Tests:** `TestEvidenceEqualsTheRecordOfALoad`, `TestRenameIsReportedWithItsInput`.
