# protocols-7: a `tar` download names a temporary directory from before the handoff

State: fixed

Found by an independent tester (a model), as protocols-7. On an operator's machine, translation changed the name inside the archive and so corrupted it.

Since the fix of [protocols-5](protocols-5.md), the archive is valid. Since that of [journal-31](journal-31.md), it has the name that the attacker saw.

**Test.** `TestIdentifiersComeFromTheOperatorsHost`.
