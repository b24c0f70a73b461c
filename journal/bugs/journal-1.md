# journal-1: a visit's files were evicted long before `return_ttl`

State: open

- **Found by:** the project's own records, as journal-1.
- **How it showed:** under `field.yaml`, 11,310 visits were reset, and returning visitors got empty machines.
- **Cause:** an idle slot counted against `session_limit` like a running session.
- **Fix:** only slots with a lease count. A decoy keeps up to ten times its limit while its host uses under 70% of its memory, process ids and descriptors. Beyond that, visits without writes go first, and an evicted visit with writes is refused. The bound remains, so a long enough flood still loses files.
- **Failed attempts:** saving changed files on disk was considered and not built: it loses a visit's processes, a server's memory and a controller's registers, so the restored machine would be another wrong answer.
- **Cost:** full hosts use more memory. `field.yaml` was not run again.
- **Test:** `TestEvictedVisitIsRefused`, `TestDepartedVisitsExceedTheLimitWhileTheHostHasResources`, `TestVisitWithoutWritesIsEvictedFirst`.
