# requestlog-1: a log of generic requests replayed a wrong history

State: fixed

- **Found by:** an independent tester (a model), as requestlog-1 to requestlog-6. All are regressions of 078e0b9, an attempt at [signals-1](signals-1.md), and need a generic protocol without `read_only`.
- **How it showed, in order:** an older `SET` overwrote a newer one; an aborted transaction committed; a logged `BLPOP` stalled a handoff; an expired or deleted key returned; a cheap decoy that keeps sessions apart could not hand off; and discarded writes took effect beside older nodes.
- **Cause:** a slot replayed a partial history of requests without their times, and did not compare the replies. In the first case, a client's first request also overtook the log.
- **Fix:** 078e0b9 is undone, so signals-1 is open again.
- **Test:** none was added, since the code is gone. The tester's six scripts pass on 7c7c789, which precedes it.
