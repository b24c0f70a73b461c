# visits-reunion: a reader is closed long after a shortage of slots

State: fixed

Found by a model that followed a lead. Two connections overlapped while no slot was free. Ten seconds after that had ended, one wrote a file,
and the other was closed at its next command, in 3 of 8 cases: those whose earlier reply the slot no longer gave.

**Cause.** The connections stayed on their emulators until a write, which then changed what the reader's replay printed.

**Fix.** A session without the token asks for it once the agents report a free slot, which hands both off.

**Cost.** Such a visit takes the slot that it would have had without the shortage. A write during the shortage, or before the
next check (every 250 ms), still closes such a reader, since no replay can match then.

**Test.** `TestReaderOutlastsAShortageOfSlots`.
