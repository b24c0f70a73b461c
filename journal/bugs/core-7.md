# core-7: a cell whose capture nodes are silent keeps its shards for over 3 s

State: open

Found by an independent tester (a model), as core-7 (minor; two nodes, cells).

- **Promise:** P236, docs/cells.md: "A whole cell is lost, or cannot log: its shards move after 400 ms."
- **Steps:** cut off (or pause) two of a cell's three capture nodes, and connect 1.5 s later.
- **Effect:** the connections that hash to the cell get no reply (8 s); later ones go to the other cell. After a kill of the same nodes, all are served.
- **Cause, by reading:** `Tracker.Available` (`capture/replica`) counts connected nodes, and a silent one stays connected for `ackTimeout` (3 s, `capture/transport/request.go`).
- **Fix left to try:** heartbeats every 100 ms from each capture node to each proxy. A limit on the oldest batch would not do: an idle cell has none, and a disk that stalls for 400 ms would move all its shards. The page now gives the real time, which fixes nothing.
- **Repetitions:** 3 of 3 runs at 5e986ed4, and a run without the trigger passed.
- **Lab:** `lab up --cells 2 --cheap modbus=6`; `lab fault partition` capture-1 and capture-2; after 1.5 s, 20 sources each send a Modbus read.
- **No fix was attempted yet.** **Expected failure:** `TestKnownIssueOfSilentNodesThatCountAsAvailable`.
