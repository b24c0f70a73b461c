# capture-15: a second `capture retire` stopped all replies (also operator-20)

State: fixed

Found by an independent tester (a model), as capture-15. With three nodes, the second call left one writable machine.

- **Cause:** The check counted the entries of the deployment file.
- **Fix:** The node asks its peers, and counts those that answer and accept writes. It marks itself first, so concurrent calls see each other.
- **Cost:** Two concurrent calls can both be refused.
- **Test:** `TestRetirementsLeaveTwoWritableMachines`.
