# limits-2: a database's slot with a nearly full disk got an archive that no host could restore

State: fixed

- **Found by:** three models, independently, as limits-2, store-2 and outside-1.
- **How it showed:** the archive was current, but each restore failed with `remount: invalid argument`. It took a slot from a database's pool with under 33 MB or about 1,300 inodes free.
- **Cause:** a snapshot includes the template, which had been a lower layer. The restore then shrank the tmpfs to the plain quota, and the kernel refuses a limit below the use.
- **Fix:** a restore keeps a larger quota until its servers have recovered. The [quota](../database-flush.md#disk-space) then includes the files that `df` omits, and is never below the use.
- **Same mistake:** a suspension, a shutdown and a crash had no space to stop or start a server. Each now has a reserve.
- **Cost:** a slot can hold up to 192 MiB more than its quota, within its unchanged memory cgroup. Formats are unchanged, so the archives of 5e986ed4 that failed now restore.
- **Test:** `TestEachWayOfSavingKeepsTheFilesOfEachSlot`.
