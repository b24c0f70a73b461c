# journal-21: a successor replies before lost copies are repaired

State: fixed

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-21.

**Cause.** One copy is on the proxy's own machine. Repair waits 5 s for that node, and the successor did not wait for repair.

**Fix.** The successor makes the capture nodes copy the batches of its new sessions at once, and reads no input until that is done. A copy counts only if
its node answers. Sessions with over 256 KiB of transcript are repaired last. If a second machine fails meanwhile, they continue with the copies of the rest.

**Cost.** One more call to each node in a takeover, and 0.1 s and the copying after the loss of a machine. A session closes if no node takes the copies for 2 minutes.

**Test.** `TestSuccessorRepliesAfterEarlierRecordsHaveTwoCopies`.
