# store-5: archives ignored the bounds of storage

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs. Another found it as limits-8.
- **How it showed:** under `visit_mib: 8` and `source_mib: 8`, one source stored 88 MiB on each owner. Four other sources then could not write five bytes.
- **Cause:** only deltas had the documented bounds. An archive had the limits that are meant as brief slack: 64 MiB beyond `visit_mib`, and the whole owner including its last quarter.
- **Fix:** an archive's holder applies the bounds of a log to it, less what it stores for that visit, which the archive replaces. A repair's copy keeps the slack.
- **Cost:** a slot beyond the bounds now has no archive, where it had one by mistake. Its job is repeated once a minute, with a snapshot and an upload each time. While its first connection lasts, a visit can have both a log and an archive of `visit_mib`.
- **Test:** `TestArchivesObeyTheBoundsOfStorage`.
