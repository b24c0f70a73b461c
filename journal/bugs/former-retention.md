# former-retention: a capture node with unusable credentials applies a removed retention

State: fixed

Found by an independent tester (a model). A retention of an hour had been replaced by an archive that keeps everything. The nodes later restarted with a wrong profile in the credentials file, and deleted their segments. `health` passed, and `sessions list` showed 0 of 5 sessions with the status 0.

**Cause.** A node that rejects its cached settings at the start gets the version before them, however long ago that was replaced. The capture node applied its retention, and its lack of an archive.

**Fix.** A capture node ignores that earlier version. Without storage settings it deletes nothing, fails `health` with the cause, and answers no scan, since it may have used the archive.
A running node that rejects new settings keeps its former archive, but no longer expires or evicts by age.

**Cost.** A node that restarts on rejected settings answers no read until the file or the settings are corrected. It still takes writes.

**Tests.** `TestRejectedSettingsEndTheFormerRetention`, and the second half of `TestSessionsShowReadsFromTheArchive`.
