# core-1: a cell that loses its decoys of one protocol fails that protocol for all its shards

State: fixed

Found by an independent tester (a model), as core-1 (one fault, cells).

- **Promise:** P234 "each cell tolerates the loss of one machine"; P53, a session continues "if a healthy decoy can reproduce it".
- **Steps:** two cells, each with one Modbus decoy (a rare protocol or persona), and three SSH decoys. Kill one cheap host.
- **Effect:** the cell's open Modbus sessions fail, and so do about half of all new connections, for as long as the host is down. The other cell's decoy is healthy.
  `flows` shows all proxies `ready`. With the same decoys in one cell, all are served.
- **Cause:** `selectSubsets` (`node/proxy/pool/subset.go`) confines a class to the cell's agents if any is *configured*, whatever its health. `isReady` (`node/proxy/readiness.go`) needs only one decoy of any class, so the shards stay.
- **Lab:** `lab up --cells 2 --proxies 6 --agents 6 --cheap ssh=6,modbus=2`; 20 open Modbus connections; `lab fault kill cheap-host-1`; after 5 s, a read on each and on 20 new ones.
- **Repetitions:** 3 of 3 runs at 5e986ed4, and a run without the trigger passed.
- **Fix:** a cell keeps a class to itself only if it has it on two machines, shared ones included. Otherwise its proxies use the ring of all cells, as they did for a class that the cell lacks.
- **Not chosen:** the tester proposed other cells' agents as fallbacks with a penalty. That keeps the traffic local, but needs a third rank in subsets, readiness and votes, for a class that has one machine in the cell.
- **Cost:** sessions of such a class can use another cell's decoy without a fault, and fail over when that cell is lost.
- **Left:** a cell that loses all of two or more machines with a class still fails it. That is beyond the promise of one machine.
- **Test:** `TestCheapSubsetOfACellSurvivesTheLossOfOneMachine`. The tester's script passes.
