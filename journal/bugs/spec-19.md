# spec-19: the overlay cannot rename a directory of the image

State: open

Fixed on whole machines. Open in slots, where each known fix costs more than the bug.

- **Found by:** a model that compared the mount with the kernel's `overlayfs.rst`.
- **How it shows:** `rename("/var/log", ...)` fails with `EXDEV`, and `touch /usr/bin/perl` lowers its link count. `mv` copies instead, and succeeds.
- **Cause:** the overlay has neither `redirect_dir` nor `index`.
- **Why the kernel permits neither:** a slot mounts its overlay in its own user namespace. Linux 7.3 answered there:

| Options | Result |
|---|---|
| `userxattr,redirect_dir=on` | Refused: "conflicting options" |
| `redirect_dir=on` | Refused: "requires permission to access trusted xattrs" |
| `userxattr,index=on` | Mounted, "falling back to index=off", and the link is split |

- **Fix for whole machines:** their process 1 is the real root, and they are never archived, so they mount with both options. `TestGuests` renames `/var/cache` there, and touches `perl`.
- **Not tried:** a slot's mount by the host's root. Every copy-up of an attacker would then run with that root's credentials, and process 1 could no longer read the `trusted.*` attributes that an archive needs, which it writes by itself after its host's crash.
- **Rejected on paper:** copying the directory up when `rename` is intercepted. It has to be removed and made again, so open files and working directories would stay in the old one, a recording would report each file, and `/usr` exceeds a slot's disk. That is what `mv` does already. An intercepted call also fails once the host's process has crashed, and a database renames files as it shuts down: a giveaway would be traded for lost data.
- **Rejected on paper:** separate copies for the image's hard links. `ls -l /usr/bin/perl` would then differ from Debian's without any write.
- **Test:** `TestKnownIssueOfARenameOfADirectoryOfTheImage`.
- **Second reader** (a model, by reading): Agreed for the options of an overlay in a user namespace, but not that no fix exists. Left to try: the mount by root above, or [intercepting](../intercepted-calls.md) `rename` to copy the directory up first, at a cost for every rename. The latter would not cover hard links.
- **Conclusion:** a fix for slots is possible, and was rejected. It needs the mount by root, a second archive format with a migration, and a privileged process that saves slots after a crash. It would also run each copy-up of an attacker as the host's root, which trades a giveaway for attack surface. Other signs of the container would remain, such as `/proc/self/mountinfo`.

**Review of the options** (another model, by reading). A fix is only laborious, as the conclusion says.
