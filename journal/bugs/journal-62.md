# journal-62: evidence is old or partial

State: open

The project had recorded this limit. It has no script.

**Fixed.** The race run now includes the protocols, decoys, analysis, and all capture packages but one. It found no race.

**Open.** `capture/integration`, which exercises the capture nodes, showed no race in two runs, but missed timeouts in both, at load averages of 50 and 140.
A third run passed all 80 tests without a race, but took 456 s and 3 GB of memory on six cores that it shared with three labs. The package stays out of CI's race run.
The long soak precedes takeover and visits.

**Since then** the race run includes `capture/integration`. Most of its cost was the race detector's own page faults; see [the journal of CI](../ci.md).

**An hour with visits** and 240 faults [ran on 5ebcfcab](../final-promise-check.md#soaks), without a violation. Three memory figures grew by over 5%, and its faults restart the nodes too often to show a slow leak. That remains open.
