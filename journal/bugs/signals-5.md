# signals-5: a line of a removed history file is recalled

State: fixed

- **Found by:** an independent tester (a model), as signals-5. It is a regression of the fix of [clientside-3](clientside-3.md).
- **How it showed:** with the full machines drained, `rm .bash_history` preceded a terminal on the same connection. Its up arrow recalled an earlier login's line, and no later handoff succeeded.
- **Cause:** the emulator loads the saved lines although the file has changed. It flags such a recall, which escalates if a slot is free.
- **Failed attempt:** `GetInitialHistory` returned nothing for an erased file. The recall was then empty, but the handoff still failed, for a reason that was not traced. The proxy's own editor also still holds the lines, as in [histfile-5](histfile-5.md).
- **Fix:** each terminal reads the current file, and its first prompt tells the proxy those lines.
- **Tests:** `TestRecallFollowsTheHistoryFile` and `TestHandoffFollowsARecallFromARemovedHistoryFile`.
