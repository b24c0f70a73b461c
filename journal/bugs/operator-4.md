# operator-4: new `machine` labels of capture nodes stop all replies

State: fixed

Found by an independent tester (a model), as operator-4.

`config apply` succeeded, and every append was refused.

- **Cause:** a capture node checks requests against the label that it started with.
- **Fix:** nodes report their address and label. Controllers refuse, before storing it, a label that the node has not started with, and a new address for a running node, which had the same effect.
- **Cost:** such a change needs the node's restart first, one node at a time.
- **Test:** `TestChangeOfAnyKeyKeepsSessionsAndVisits`.
