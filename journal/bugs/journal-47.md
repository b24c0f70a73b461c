# journal-47: a capture node that restarts beside a dead one waits for an operator

State: no bug

Found by a reader of the project's records (a model), as journal-47. This file covers the capture nodes, not the controllers.

Suppose that node D is down and node R restarts. In one history, R's disk is current. In another, R and D acknowledged a batch, the writer ended before any third node heard of it, and R came back on an earlier snapshot. Every running process has the same state in both. A read that calls itself complete is therefore wrong in the second, and no rule can end the wait without that risk. [The design's journal](../capture-log.md#catching-up-beside-a-dead-node) has three attempts.

The promise says that the node stays `catching up`. It accepts writes meanwhile, reads return what exists and exit with 1, and the error names the remedy. `TestRemovalOfADestroyedNodeEndsTheCatchUp` shows it.
