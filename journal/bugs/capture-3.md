# capture-3: nodes that had not read the archive counted as having answered

State: fixed

Found by an independent tester (a model), as capture-3. With the archive down and two empty disks, `sessions list` printed nothing and exited with 0.

- **Cause:** Such a scan ended as that of a node that has returned all it has.
- **Fix:** The scan waits up to 5 s for the adoption, and otherwise ends with an error. Adoption now starts as soon as the settings change.
- **Cost:** Reads are reported as incomplete while two machines adopt.
- **Test:** `TestNodesThatHaveNotReadTheArchiveDoNotAnswer`.
