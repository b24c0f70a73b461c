# capture-4: adopted segments got no second holder

State: fixed

Found by an independent tester (a model), as capture-4. After an adoption and the death of that node, reads omitted 20 sessions with status 0.

- **Cause:** Adopted batches never reached the repairer.
- **Fix:** They do, and a peer that is still adopting confirms no catch-up.
- **Cost:** A node that cannot reach the archive delays the catch-up of others.
- **Test:** `TestAdoptedSegmentsGetASecondHolder`.
