# guards-5: erased controllers keep a revoked operator's change

State: fixed

Found by an independent tester (a model), as guards-5.

A drain that arrived before the first node's poll stayed after the restore.

- **Cause:** the restore kept every change since the loss, whoever made it.
- **Fix:** the settings record their authors' certificates. If the restored revocations cover one, all changes since the loss are discarded, and that is logged.
- **Two leads of the same tester:** `certificates revoke` refuses a controller that the majority needs, and a cached inventory is restored even if it lacks a minority of the running controllers.
- **Remaining:** in that window the stolen key could also revoke the nodes, which prevents the restore until the controllers are erased again. Controllers without any data cannot know better; a copy of `pki/revoked.json` on them closes the window.
- **Cost:** a valid operator's changes in the same window are discarded too.
- **Tests:** `TestRestoreDiscardsTheChangesOfARevokedOperator`, `TestRevocationKeepsAMajorityOfControllers`.
