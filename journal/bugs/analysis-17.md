# analysis-17: files of a slot's last second got false paths

State: fixed

Found by an independent tester (a model), as analysis-17. `/dev/shm/.sample` was reported as `/.sample`.

- **Cause:** The kernel omits the mount point of a detached mount.
- **Fix:** The recorder adds the mount point of the file's mount.
- **Cost:** One `statx` for each path.
- **Test:** `TestFilesAreRecordedWhenTheyRunAndKeepTheirMountPoint`.
