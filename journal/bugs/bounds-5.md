# bounds-5: without `read_only`, a source's second connection closes its first

State: fixed

Found by an independent tester (a model), as bounds-5. After Redis `INFO` on an open connection, a second one waited 5 s, and the first was closed
at its next `PING`. Without a free host, both waited 5 s.

**Cause.** My fix of [protocols-4](protocols-4.md) copied the first connection to a slot, where each request of the second counts as a write. The wait, which
is older, was for a whole machine to become free.

**Fix.** Such a session is never copied while it is open. If its hold ends without a target, the visit is split at once, and its connections then pass
the token without a handoff. My first version still handed off the second connection, which closed the first again.

**Cost.** A later full machine lacks the requests of such a visit, as in protocols-4.

**Test.** `TestOverlappingGenericConnectionsWithoutReadOnlyStayOpen`.
