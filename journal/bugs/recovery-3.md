# recovery-3: a proxy with a failed disk confirms uploads and loses them

State: fixed

Found by an independent tester (a model), as recovery-3. 3 or 4 of 12 visits were refused after an upload of 1 MiB.

**Cause.** A transcript that could not spill was discarded.

**Fix.** It stays in memory. Its session escalates at half of its share.

**Cost.** Up to 512 MiB for each proxy.

**Test.** `TestEntriesStayInMemoryUpToALimitIfTheDiskFails`.
