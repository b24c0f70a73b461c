# journal-54: the vote check leaves doubtful votes undecided

State: open

The project had recorded this limit. It has no script.

Congestion or an earlier fault excuses a vote without proof. Five violations under overload, reported on an unreleased revision, are unexplained.

No fix has been attempted.
