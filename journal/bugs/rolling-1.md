# rolling-1: a node that was upgraded after the controllers kept the earlier owners of visits

State: fixed

Found by an independent tester (a model). The fix of [admin-9](admin-9.md) caused it, and no release had it.

- **Symptom:** after an upgrade in which the controllers restarted first, 24 of 24 visits of a single agent started over with its disk. With proxies on different rules, one killed agent rolled back 3 of 150.
- **Cause:** the rule was a new field of the settings. A node of 5e986ed4 dropped it from the copy that it cached or relayed, and was never sent that version again.
- **Fix:** the rule is a comment in the gzip header of the inventory, whose bytes every release keeps. Sending a version again was rejected: a node would use the wrong owners until it reached a controller, and an old controller would send the stripped copy.
- **Test:** `TestVisitsOfTheReleaseMoveIfTheControllersAreUpgradedFirst`. The earlier test stopped everything at once.
