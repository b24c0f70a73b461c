# journal-5: a lost slot is replayed into other state

State: fixed

Found by a model that read the project's journal. A link or a variable could hide a `/proc` path.

**Cause.** The list of deterministic commands accepted any arguments.

**Fix.** Links are unknown, and so is a line that stores what it reads from a computed path. File times are restored (known-3). A kernel
UUID still counts as stable, which is wrong on external and rootless hosts if it is stored and never shown.

**Cost.** Such a session closes when its full host dies.

**Test.** `TestHiddenVolatileValues`.
