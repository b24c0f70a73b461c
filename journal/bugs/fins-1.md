# fins-1: an upload on stdin is misnamed after `set -e;`, or by `cp /dev/stdin`

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** the name was guessed from the command, which does not tell which statement reads the input ([drivers-1](drivers-1.md)).
- **Fix:** an upload takes the path of the session's file report with its digest, or with its size if the file is too large to have one. The guess remains for decoded input, and for a follower of the log that reads the upload before the report. It now skips shell builtins and assignments, and knows `/dev/stdin`.
- **Test:** `TestUploadIsNamedAfterTheReportOfItsContent`, two cases of `TestFilesAreExtractedAtAnySplit`, and the case `upload names` of `TestViewsOmitNoRecords`.
- **Later fix:** a follower that has read the guess gets a retraction and the upload with its reported name, within five minutes of the upload. Its checkpoint keeps a hash of each recent name. Test: `TestFollowerGetsAnUploadAgainWhenAReportCorrectsItsName`.
