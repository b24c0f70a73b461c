# commits-2: a takeover closed a session in the middle of a large reply

State: fixed

A tester (a model) killed the proxy of PostgreSQL sessions that were receiving two rows of 600 kB. The successor closed them with `output 25 is not kept`.

**Cause.** A decoy keeps at most 1 MiB of output that the proxy has read, and the proxy could read more than that between two confirmed commits.

**Fix.** The proxy reports a message as read only while the decoy can keep it. The decoy keeps unread messages whatever their size, and they close its window until a commit is confirmed.
Blocking the proxy's read was rejected, since it does not know the next message's size, and a commit needs the session at rest.

**Cost.** A decoy sends at most about 1.5 MiB for each commit. The link's format is unchanged.

**Test.** `TestTakeoverGetsAllOutputSinceTheCheckpoint`.
