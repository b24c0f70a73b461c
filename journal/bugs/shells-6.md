# shells-6: a retyped line's control characters acted as editing keys

State: fixed

- **Found by:** an independent tester (a model), as shells-6.
- **How it showed:** while drained, a write with Ctrl-V Ctrl-A was lost. The completed part of a refused line lost its Tab.
- **Cause:** the retyped text was not quoted.
- **Fix:** `quoteKeys` gives each control character a key sequence that inserts it both with and without the line discipline. A line that is typed ahead first queues keys that clear readline's line. That ends an open paste, and prevents the truncation at 4 KB. No keys can insert a signal or flow control character, so the emulator escalates or refuses such a line.
- **Cost:** while no handoff succeeds, a line with a literal Ctrl-C, Ctrl-Q, Ctrl-S, Ctrl-Z or Ctrl-\\ gets a fork error.
- **Test:** the cases `quoted keys`, `quoted signal keys`, `refusal after a Tab` and those that end with `typed ahead` of `TestNextLoginHasTheWritesOfLinesWithControlKeys`.
