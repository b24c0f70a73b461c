# core-1: a cell that loses its decoys of one protocol fails that protocol for all its shards

State: open

Found by an independent tester (a model), as core-1 (one fault, cells).

- **Promise:** P234 "each cell tolerates the loss of one machine"; P53, a session continues "if a healthy decoy can reproduce it".
- **Steps:** two cells, each with one Modbus decoy (a rare protocol or persona), and three SSH decoys. Kill one cheap host.
- **Effect:** the cell's open Modbus sessions fail, and so do about half of all new connections, for as long as the host is down. The other cell's decoy is healthy.
  `flows` shows all proxies `ready`. With the same decoys in one cell, all are served.
- **Cause, by reading:** `selectSubsets` (`node/proxy/pool/subset.go`) confines a class to the cell's agents if any is *configured*, whatever its health. `isReady` (`node/proxy/readiness.go`) needs only one decoy of any class, so the shards stay.
- **Fix left to try:** keep other cells' agents in the subset with a penalty above `penaltySilentHost`, at least where the cell has under three machines for the class.
- **Lab:** `lab up --cells 2 --proxies 6 --agents 6 --cheap ssh=6,modbus=2`; 20 open Modbus connections; `lab fault kill cheap-host-1`; after 5 s, a read on each and on 20 new ones.
- **Repetitions:** 3 of 3 runs at 5e986ed4, and a run without the trigger passed.
