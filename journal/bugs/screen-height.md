# screen-height: a long line that ends at the right edge prevented every handoff

State: fixed

- **Found by:** generated SSH sessions with more seeds than CI runs: one of 216, and then one of 296.
- **How it showed:** on `xterm`, a line of more rows than the screen has ended exactly at the right edge. Every follower diverged on its Enter, and later commands got a fork error with free slots.
- **Cause:** readline moves to no row whose index exceeds the height of the screen. The emulator did not know the height, and moved up.
- **A second bug:** on a screen of one row, readline scrolls a line sideways. It also ignores a width of one column.
- **Fix:** the editor has the height. A terminal of one row or column escalates before its prompt, or at its resize.
- **Wrong guess:** the first case passed when it was repeated, which suggested a race. The prompt has the host name, whose length differs between labs.
- **Tests:** `TestLineThatEndsAtTheEdgeBelowTheScreenMatchesReadline`, `TestTerminalOfOneRowOrColumnEscalates`. `TestGeneratedKeysMatchReadlineOrEscalate` prefers such lengths, and passed with 400 seeds.
