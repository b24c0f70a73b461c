# backups-6: `--offline` fails on a complete download of the archive

State: fixed

- **Found by:** an independent tester (a model), as backups-6.
- **How it showed:** after each capture node had been down, `export cowrie --offline` exited with 1 and no event, although each node's objects were in its directory.
- **Cause:** a peer keeps the index of a segment that it has adopted, whose object belongs to another node. Each such peer counted as a failed machine.
- **Fix:** it does not count if other directories have yielded every batch that its indexes list.
- **Test:** `TestReadIsCompleteIfAnotherDirectoryHasAnArchivedSegment`.
