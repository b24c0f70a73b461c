# journal-33: a handoff changes an access time

State: fixed

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-33.

**Cause.** The verifier checks SFTP access times only for their form, and they differed in three ways. A slot's login read the identity
files, such as `/etc/passwd`, which are in its writable layer. The emulator updated the time of the image's files, and a slot does not.
A replayed read had the replay's time.

**Fixed for regular files.** Identity files have `FS_NOATIME_FL`, which `lsattr` does not show. The emulator keeps the access times of the image's files,
and a replay restores those of the attacker's files. `chattr +A +d` together is now hidden from `lsattr` too. Test: `TestAccessTimesOfFilesSurviveAReplay`.

**Fixed for directories.** A listing changes a directory's access time only in the slot's writable layer. That is a tmpfs, whose directories have no blocks,
so the persona does tell the layers apart. The emulator now keeps the time of the others. Escalating instead would take a slot for each `ls` of an SFTP client.
Test: `TestAccessTimeOfAListedDirectorySurvivesAHandoff`. The access times of an operator's machine are not learned.

Gauges, `wtmp begins` and unordered lines are typed fields, which P42 allows to differ.
