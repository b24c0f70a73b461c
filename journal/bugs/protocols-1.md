# protocols-1: confirmed SFTP uploads are empty or swapped at the next login

State: fixed

- **Found by** an independent tester (a model), as protocols-1.
- **Symptom:** after two files were closed in the order of opening, every replay diverged, and the visit's copy wrote through wrong handles.
- **Cause:** the emulator reused the lowest free handle, and sftp-server the one that was freed last.
- **Fix:** the same free list.
- **Cost:** none.
- **Test:** `TestSFTPHandlesMatchSandbox`.
