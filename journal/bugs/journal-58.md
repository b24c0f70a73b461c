# journal-58: the generator reports a write to a closed terminal as malformed output

State: fixed

The project had recorded one such false violation in a fault run.

**Cause.** Only a failed read of a closed channel was classified as a reset.

**Fix.** Any end of an SSH channel on an open connection is. The generator also no longer reports an MSS that is only half of the window.

**Test.** `TestWriteToClosedTerminalIsAReset`.
