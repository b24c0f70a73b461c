# wtmp-lines: a test counts lines in a binary file

State: fixed

- **Found by:** CI, on 3f4792a, in two processes at the same second.
- **How it showed:** `TestSlotShowsTheKernelOfItsPersona` found the kernel's release on two lines of `wtmp` instead of one.
- **Cause:** a mistake of the test. Two records have the release, and the timestamp between them can contain the byte of a newline.
- **Fix:** the test expects exactly two occurrences.
