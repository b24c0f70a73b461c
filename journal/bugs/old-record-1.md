# old-record-1: a copy from during a controller's connection rolled its visit back

State: fixed for copies of files

- **Found by:** a model, by reading. The README listed it as a narrower case.
- **How it showed:** a host's directory is copied while a Modbus or S7comm session is open, and the session writes again. Host and agent then return with their old directories before the slot is archived. The next connection reads the earlier memory.
- **Cause:** a controller's recovery record is all of its state. The visit's owners have the generation of the session's start, and only the agent has later ones.
- **Fix:** a record that is written during a session holds the inode number and birth time of its own file, and is ignored in any other. It is written again without them when the last session ends, so a later copy still serves. A record of an earlier boot was already ignored.
- **Cost:** a `statx` for each write. A copy from after the session's last write is refused too, since nothing shows that it is current.
- **Left:** a file system that is rolled back to a snapshot keeps inodes and times, which matters only without a reboot. A fix is possible, and was not built: the owners could commit the generation before each reply to a write. That needs a message from the host through the session, costs a round trip, and stops a controller's session while its owners have no majority.
- **Test:** the cases "copy during a connection", "copy after a connection" and "crash during a connection" of `TestRecoveryRollsNoSlotBack`.
