# Results that no replay can reproduce

## Problem

After `echo $RANDOM | cut -c1-3`, two full machines diverged and the session stayed on its emulator, where every later
unsupported command failed. bash reseeds a subshell from the clock. Any use of a clock or gauge that loses its field
did the same, and a stored gauge changed at the handoff.

## Options

- **Equal values at the source.** bash reads the clock through the vDSO, so only a patched bash could do it. Not built.
- **Refuse the input.** With escalation turned off, or no free slot, that fails commands that the emulator can answer. Not built.
- **Escalate, and answer if that fails.** Chosen. A subshell's `$RANDOM` escalates when it is drawn, and a UUID when
  the persona's machine did not derive it from the session's seed. A clock or gauge escalates where it is stored, counted,
  matched, passed to a program or used in a file name, and a clock in arithmetic. `Text.Slice` marks a cut one as a
  fragment, which covers `cut`, `head -c`, `awk -F` and word splitting in one place.

Escalating at every cut would move `echo $(date)`, so a fragment escalates only where it is used. Escalating at every
match would move `ps aux | grep xmr64`, so the pattern is tried again with the varying digits set to each of 0 to 9.
That is a heuristic: `date +%s | grep 17$` passes it while it does not match.

The field sessions that leave during reconnaissance were 15 of 77 before and after.

## Wrong guess

The first test slept for a second and expected the old build to fail the next handoff. It passed four clock cases there,
probably because a speculative follower had replayed within the same second. The test now requires the handoff at the command itself.
