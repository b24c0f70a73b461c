# Cells

## Problem

Takeover, a complete read and a capture node's restart needed all capture machines but one. If each is silent 0.5% of the time, two are
silent at once 44% of the time among 300. Each login hashed its visit over all agents, so a proxy kept a link to each. An unknown
flow or cancel key went to all proxies. The table under [Measurements](#measurements) confirms the growth of the links.

| Option for the log | Assessment |
|---|---|
| A recorded set of nodes for each segment | Balances best, but rewrites repair and puts the controllers on the failure path. Not built. |
| **Fixed cells** | Writers, repair, audit and standbys only get a shorter list, and run at the size at which they were tested. The format stays. |

The archive is the exception: all cells share its directories, so their owners are chosen among all nodes. With the cell's list, each
cell would have adopted the others' segments as those of removed nodes.

## Who owns a visit

The plan was the agents of its home cell. That loses more than the cell's visits. While the cell is down, nobody can tell a new visit of its shards from
one with confirmed writes, so 1/N of all new attackers must be refused until an operator acts, and for `return_ttl` after that.

| Owners | One machine down in each cell | A cell lost | Cost |
|---|---|---|---|
| Three in the home cell | Works | Its shards are refused | |
| Those, and a register elsewhere that says where a visit is | Works | New visits work | A second quorum for each login, which must itself survive any cell. Not built |
| One in each of three cells | Fails for about 3/n² of the visits, with n machines in a cell | Works | Not built |
| Two in the home cell, two in the next, one shared | Works | Works | Three streams for each login, and each owner catches up in two groups. Not built |
| **Three of a group of shared agents** | Works | Works, and the visits keep their files | None, where full hosts have their own agents |

The last is used with three or more shared agents, and otherwise the first, since they differ only in a list of names. Safety never depends on
steering: any proxy computes the same owners, so a switch may send a shard anywhere.

**The transfer** needed no new mechanism. A change of the cells is a change of the inventory, for which members already need a majority of the former
and of the new owners. `TestModelOfCellTransfer` was written first. It cuts off whole groups and their power during the transfer, lets proxies learn of it up to 3 s apart,
and in the end destroys all former owners and one disk of the new ones. 300 seeds pass. Its one failure was its own: it expected a visit that had been rightly refused not to expire.

**Repair** is by group, with three proxies of different cells for each. A first design kept that during a transfer, and read the other groups without repairing them.
But adding a cell regroups the shared agents, and an owner has not caught up until it has heard from its former peers. So every proxy repairs everything until the former inventory expires. The first three alone [were too few](bugs/cell-move-files.md).

**Found by reading:** a new cell's proxy answers probes up to a second before it has the controllers' settings. Its own file names no former owners, so a returning
visit would have started over. Probes now carry the switch's settings version.

**Joining a visit at the first authentication** was not built. Only banner scans, a sixth of the peak's connections, would gain, each login would wait for a round trip that
the handshake now hides, and a connection that has not logged in would again let its visit expire ([visits-13](bugs/visits-13.md)). The links, which were the real cost, are bounded by the groups.

## Steering

Shards go to cells by the rendezvous hash with a quota that buckets use. Without the quota, 64 shards for each cell would vary by 12%. A cell has 32 to 64 buckets for each proxy, so
16 cells of 8 need 6,144 map elements, against 2,048 for one. The rules are still replaced as a whole.

A flow can be outside its home after a failure or a change, and for hours. Asking the home first and then everyone would keep the broadcast for each scan with ACKs.
Instead a proxy's status says whether it has such a flow, and only those cells are asked too. A switch learns that within about 300 ms. If a flow is younger than that, was diverted by
one switch alone, and moves to another, it is reset.

## Dividing and removing

Dividing a cell would leave single copies on both sides, and each side's manifest would report the other's batches as lost. It is refused. A merge keeps both copies
together, so a cell is removed by merging it and then retiring its nodes, with the commands that existed. A session therefore never moves between cells.

## Measurements

`GOMAXPROCS=2 tools/measure_nodes.py FRONTS CELLS DIR` gives each front machine four sessions, with a switch for every eight. All nodes are processes on one 32-core AMD EPYC VM.
The figures are means for one node. Connections include attackers'.

**With and without cells**, one run each on 8 cores, while the others were saturated. Without cells, the agents of front machines also have the full hosts.

| Connections, packets/s, MiB | 16 fronts, 1 cell | 48 fronts, 1 cell | 16 fronts, 2 cells | 48 fronts, 6 cells |
|---|---|---|---|---|
| Proxy | 69, 680, 140 | 110, 746, 182 | 57, 680, 147 | 58, 718, 162 |
| Agent | 47, 120, 38 | 86, 258, 69 | 27, 54, 26 | 27, 54, 27 |
| Capture node | 71, 280, 25 | 66, 286, 26 | 59, 243, 22 | 56, 249, 23 |
| Switch | 23, 698, 24 | 76, 930, 34 | 17, 710, 26 | 29, 886, 32 |

The run with 48 fronts in one cell was invalid, and delivered 86% of the exchanges of that with six.

**16 against 128 fronts**, in cells of 8, at 116ff44c on an otherwise idle VM. The runs alternated, three of each, on 4 and on 32 cores. All were valid, with no violation.

| Median at 16 and at 128 | Connections | Packets/s | MiB | CPU ms/s (ranges) |
|---|---|---|---|---|
| Proxy | 56.5, 59.3 | 666, 725 | 169, **282** | 56 to 71, **115 to 118** |
| Capture node | 59.8, 61.3 | 237, 266 | 23.0, 24.1 | 18 to 22, **29 to 30** |
| Agent | 28, 27 | 54, **70** | 29, **39** | 6.6 to 8.6, **8.5 to 8.7** |
| Cheap host | 4, 4 | 14.5, 15.1 | 17.1, 19.4 | 1.9 to 2.3, **3.0** |
| Shared agent | 53, **66** | 191, **263** | 51, 54 | 21 to 27, **32 to 33** |
| Switch | 18, 18.5 | 714, **901** | 26, **37** | 26 to 33, **115 to 121** |
| Controller, always three | 64, **188** | 183, **487** | 31, **53** | 25 to 28, **70 to 88** |

Bold figures miss the goal of 15%. Unnoticed handoffs were 9 of 9 each time, against 82%, 82% and 73% of 77; all were answered within 150 ms. None of these causes is proven:

- A cheap host does the same work at both sizes and takes 50% more CPU time. So about that much comes from the shared machine, whose 32 cores were busy only in the larger run.
- Switches and proxies dump the kernel's rules, routes and neighbours four times a second. A switch has some for each proxy, and a proxy for each switch; namespaces also share one neighbour table.
  That was a quarter of an idle proxy's profile with 16 switches, and its garbage would explain the memory. The next step is to restore them on netlink notifications.
- With two switches a proxy has two monitors, and otherwise three. With six shared agents all proxies use all of them, so their subsets and groups coincide.
- The larger lab took two minutes longer to start, in which garbage accumulates, and has eight times the addresses and host keys. An agent's further packets are unexplained.

An idle proxy sends and receives 500 packets a second, nearly 300 of them with its six standby peers. That does not grow with the cluster.

**The loss of a cell.** In a lab with two cells, one `ssh` login started every 100 ms for 4 s, half of them returning to a file, and all nodes of one cell failed after 1 s.

| Fault | Slowest login that the lost cell had not accepted | Accepted by it, and failed |
|---|---|---|
| Partition, three runs | 1.35, 1.24 and 1.25 s: one retransmitted SYN | 0, 2 and 1, reset within 1.7 s |
| Pause | Under 0.7 s | 4, reset after `eviction_timeout` |
| Kill | 0.58 s | 0 |

The median was 0.23 s, as without a fault, and each returning visit had its file. A first version of this run started each client with `lab exec`, on a
saturated machine, and saw all clients stall together for up to 5 s. That went away with one `lab exec` for all of them, and its cause was not found.

**The upgrade.** A lab of 8d213c5 with six visits in slots was stopped and started with this build, beside nine new nodes. Ten sources then appended to a file in one connection after
another, during `config apply` and `drain cell-1 --wait`. All 223 connections had the right number of lines. A PostgreSQL cancel request reached its session in a cell that had been drained since.

## Rules in detail

Where each part is placed. The cell of a shard is its home.

| | Placement |
|---|---|
| A new connection | Its source and public address hash to one of 1,024 shards, which the cells share by their proxies' `weight`. The switch then [chooses a proxy](../docs/deployment.md#steering) in that *home* cell. A busy address thus uses all cells, and a visit one. |
| Cheap decoys | Those of the cell's agents and of shared ones. A cell that has none for a persona and protocol uses those of the others. |
| Full machines | Any agent's. |
| [Owners of visits](../docs/visits.md#faults) | With at least three `shared` agents, those form one group for each cell, or one for every three agents if that is fewer. Otherwise each cell's own agents are its group. |
| An unknown flow or SQL cancel key | It is searched for in the home cell. Other cells are asked only while one has connections of another's shard. |

None of these resets a session. For `return_ttl` after each, a visit that moves needs a majority of its former owners and of its new ones. That time starts anew after a group has lacked a majority, or a proxy has missed the change.

Each switch has routes to all proxies, and a takeover tells every switch. A proxy that has never reached a controller is not ready, and owners that know of a later change refuse its logins.

## Cost of a node

`GOMAXPROCS=2 tools/measure_nodes.py 128 16 DIR` runs 128 front machines as processes, with four sessions each. These are medians of three runs on a
32-core AMD EPYC VM, at 16 and at 128 front machines, in cells of 8 with one switch each. The larger run has the whole machine busy, which by itself adds about half to CPU times.

| Role | Connections | Packets a second | Memory, MiB | CPU, ms a second |
|---|---|---|---|---|
| Proxy | 57, 59 | 666, 725 | 169, 282 | 61, 117 |
| Capture node | 60, 61 | 237, 266 | 23, 24 | 19, 29 |
| Agent | 28, 27 | 54, 70 | 29, 39 | 7, 9 |
| Switch | 18, 19 | 714, 901 | 26, 37 | 27, 121 |
