# interrupts-2: a replay sends Ctrl-C too early, or misses a loop

State: open

- **Found by:** an independent tester (a model), as interrupts-2 and interrupts-3.
- **How it showed:** during a drain, Ctrl-C interrupted `echo go; sleep 1.5; cd; sleep 5` after 2.5 s. The next login lacked a later write to a relative path, in 6 of 6 visits. As interrupts-3, a replayed Ctrl-C did not end a loop of `sleep 0.05` in 5 of 352 visits, so an interrupted write took effect.
- **Cause:** a replay waits for a command's text and writes, but not for changes of the shell's state, and shortens the idle time after them to 1 s, or 50 ms in a handoff. For the loop, the key presumably arrives as `sleep` exits.
- **Not attempted:** the emulator could report a change of the shell's state as it does a write. Keeping the whole delay would make a login wait as long as any interrupted `sleep`.
- **Test:** `TestKnownIssueOfAnInterruptThatIsReplayedEarly`. The loop's race has none.
