# transfers-2: `rmdir .` in SFTP succeeds, and the visit is lost

State: fixed

Found by an independent tester (a model), as transfers-2. The real server answers `Bad message`, so every replay diverged.

**Cause.** The emulator resolved the last component `.`, and removed that directory.

**Fix.** As in rmdir(2), a last `.` gives `EINVAL`, and `..` gives `ENOTEMPTY`.

**Cost.** None.

**Test.** `TestSFTPCannotRemoveADirectoryByItsDotEntry`.
