# analysis-7: files that were written, run and deleted were not recorded

State: fixed

Found by an independent tester (a model), as analysis-7. It showed in `/dev`, and from the ninth version of a path.

- **Cause:** `/dev` was only scanned, and only pending files were read before they ran.
- **Fix:** `/dev` is watched except for its devices. Any executable whose current version has not been read is read at `execve`.
- **Also:** scans skipped directories whose names are not UTF-8, and the siblings of a long path.
- **Cost:** One `statx` for each program, and a mark for each device when a recording starts.
- **Test:** `TestFilesAreRecordedWhenTheyRunAndKeepTheirMountPoint`.
