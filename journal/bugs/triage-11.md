# triage-11: after a takeover, the only upload of a content was a `duplicate`

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** the replacement of a retracted upload had `duplicate: true`, also in later exports.
- **Cause:** a content kept the first time of a void version. An emulator's void report had the same effect, and stayed searchable: it did not count toward the session's last sequence, so a takeover that voided only reports undid nothing.
- **Fix:** replacing an upload, or voiding a report, computes the content's first time again and removes its terms. An index on the uploads' hashes makes that cheap.
- **Remains:** if another process hashes for a shared index, a follower can get a report before the earlier upload, and both then have `duplicate: false`.
- **Tests:** `TestReplacedUploadIsNoDuplicateOfItself`, `TestVoidReportLeavesNoPayloadAndNoEarlierUse`. The script passed with 20,433 uploads and 8 takeovers.
