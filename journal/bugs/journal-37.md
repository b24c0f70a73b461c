# journal-37: a script with an identifier and over 1 MiB of output is not handed off

State: fixed

Found by a model that read the project's journal. The simulator generated it only where no commit is required.

**Cause.** A reply over 1 MiB, or an unfinished one over 64 KiB, had to match byte for byte.

**Fix.** Where its bytes differ, it is compared in pieces of whole lines, with typed fields.

**Cost.** A long reply that really differs is compared more slowly.

**Tests.** `TestLongReplyMayHaveTypedFields`. The simulator now has downloads on pipes in every profile; 120,000 schedules passed.
