# capture-5: running readers missed added capture nodes (also operator-6)

State: fixed

Found by an independent tester (a model), as capture-5. A following export lacked 11 of 30 sessions, with no message.

- **Cause:** Readers took the nodes from their deployment file, once.
- **Fix:** Each scan starts with the node's own list. The reader follows the union of those lists, and reads again when it grows.
- **Cost:** A few hundred bytes for each scan. Nodes of an earlier release send no list.
- **Test:** `TestRunningReadersFollowAddedAndRemovedNodes`.
