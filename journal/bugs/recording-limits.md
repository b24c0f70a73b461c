# recording-limits: files past 128 in a second vanish without a count

State: fixed

Found by a model that read the manual, which documented it. Of 500 files that were written and deleted within a second, the log had 128, and no `activity_loss`.

**Cause.** Past its 128 open descriptors, the recorder left a file to the next scan, and remembered nothing of it.

**Fix.** It keeps the name, size and origin of up to 2,000 such files, and reports those that the scan has not found with an omission. Further ones are counted.

The test then once found only 425 files on a busy machine: a recorder that ends gave the shared watcher a fixed 20 ms for its last events. It now handles the queued ones itself.

**Cost.** That memory, for a second. A file that is renamed within the second has both names, the first without content.

**Remains.** By reading, an overflow of the kernel's queue of 16,384 close events, which a host's slots share, is not counted.

**Test.** `TestEachDeletedFileIsRecordedOrCounted`.
