# reunion-2: a short fault during a joint replay closes healthy connections

State: fixed

- **Found by:** a model. With the full machines drained, two to four connections of each of 12 visits append to a file. The machines return, one connection of each visit escalates, and a node fails 0.1 s later for 2 s.
- **Effect:** connections close with `another connection has its machine`. No confirmed write was lost or repeated. Without a fault, none closes.

| Fault | Closed of 32, at e963cb2c | At ef5a9c52 |
|---|---|---|
| Agent paused | 8 | 1 |
| Full host paused | 1 | 0 |
| Full host killed | 3 | 3 |

- **Cause, by reading:** a participant whose target is lost leaves the [joint replay](../joint-replay.md) as if it had diverged. A leader whose target stalls or is lost is handed off alone, instead of repeating the joint replay on a healthy host.
- **Fix:** a lost target only repeats the joint replay. A participant leaves at its third loss, and a leader goes alone at its sixth. The same script then closed 0 of 32 with each fault.
- **Test:** the case `lost slot` of `TestJointReplayModel`. Each figure above is one run, and depends on the instant of the fault.
