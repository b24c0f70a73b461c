# spec-1: a checkpoint could refer to index rows that a power loss had undone

State: fixed

Found by a reviewer of specifications (a model), as spec-1. The export omitted some uploads and repeated others.

- **Cause:** Row positions were reused within one generation.
- **Fix:** Each row has a random token, and a position whose row has another one rereads the files as after a rebuild. Unlike a sync for each commit, that also covers a restored index.
- **Cost:** None.
- **Test:** `TestFeedOmitsNoFileAfterTheIndexIsRolledBack`.
