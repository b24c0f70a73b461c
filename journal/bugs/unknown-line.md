# unknown-line: after keys for a running command, a slot can run another line

State: open

- **Found by:** an independent tester (a model), as a lead of the area terminals. It is what remains of [clientside-5](clientside-5.md).
- **How it showed:** with both full hosts paused, `cat >> FILE`, a line and Ctrl-D preceded `HISTSIZE=0`, an append and its recall. The next login lacked the second append. A later Tab stored a completed word.
- **Cause:** the proxy cannot tell whether keys went to a command or to the next prompt, so it stops following the edited line, and a slot gets the keys as typed.
- **Not attempted:** the emulator knows the line that it ran, and could report it with its reply for the slot to retype.
- **Test:** `TestKnownIssueOfARecallAfterKeysForARunningCommand`.
