# journal-24: QEMU can read the key of an agent that is not root

State: fixed

Found by a review of the project's records (a model), as journal-24.

- **Cause:** without a range of user ids, QEMU keeps the agent's.
- **Fix:** it starts under Landlock, with read access to its installation, `/proc`, `/sys` and the files that it is passed.
- **Second fix:** a kernel without Landlock got only a warning. QEMU and a proxy now refuse to start there, unless `DECOYSPLICE_ALLOW_WEAK_ISOLATION=1` is set, as a lab does. It is no key of the deployment file, because it describes one machine. `TestQEMUStartsWithoutLandlockOnlyIfThatIsAllowed` shows it.
- **Cost:** QEMU's libraries and firmware must be under `/usr` or its own prefix.
- **Test:** `TestQEMUReadsOnlyTheFilesThatItIsPassed`.
