# journal-37: a script with an identifier and over 1 MiB of output is not handed off

State: open

Found by a model that read the project's journal. The simulator generates it only where no commit is required.

**Cause.** A reply over 1 MiB must match byte for byte.

**Attempts.** With that input in all profiles, 1 of 120,000 schedules still aborts (seed 84826). A typed comparison in pieces was not built.
The session stays on its decoy, as promised.

**Test.** The simulator with downloads on pipes in every profile.
`TestKnownIssuesOfFailover` expects the failure.
