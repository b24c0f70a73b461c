# backups-5: a rotated name such as `cowrie.1.json.gz` repeats events after a power loss

State: fixed

- **Found by:** an independent tester (a model), as backups-5.
- **How it showed:** after an imitated power loss and a rotation that keeps the extension last, the export repeated up to 2,007 events.
- **Cause:** the search for the rotated copy required the whole file name as a prefix.
- **Fix:** it also accepts a number or a date before the extension.
- **Test:** `TestRotatedCopyShowsWhichLinesSurvivedAPowerLoss`, the case "extension last".
