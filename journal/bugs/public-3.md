# public-3: `cowrie.session.file_download` lacks `url`

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** a file report did not say which program wrote it, and the sinkhole's empty answer gave no such event at all.
- **Fix:** the recorder adds the URL from the arguments of the `wget` or `curl` that closed the file. A download into a pipe or `/dev/null` stores nothing, and stays a `decoysplice.egress`: an event for each request would count stored downloads twice.
- **Test:** `TestDownloadedFileHasItsURL`, and the case `download` of `TestViewsOmitNoRecords`.
