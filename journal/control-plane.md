# Control plane

## Problem

Up to 1,000 nodes need the same inventory and rules. A certificate must allow only its role's calls, a controller that
returns with an old or empty disk must not vote away a confirmed change, and no node may ever go back to older settings.

## Nodes do not speak etcd

Direct etcd clients would need its role-based access control kept in step with the inventory, and would expose its whole API
to agents, which sit next to attackers. Instead etcd has no client port. Each node holds one long poll to one controller,
which also renews its lease. Only switches receive flow tables, so a change of membership costs one message per switch.

## 1,000 nodes

`go test ./internal/control/controller -run '^$' -bench Convergence -benchtime 3x` runs three controllers, and 1,000 members in
ten further processes, with an inventory of 4,618 decoys. A change has converged when every member has synced its cache file
and reported the version. The members do none of their roles' own work. The goal is 2 s. Cells give the slowest change of each run,
in seconds, on a 32-core AMD EPYC VM that other jobs kept at load averages of 110 to 180, and about 200 for the first row.
The last row had no other jobs.

| Version | Rules | Add a node | Remove a node | A started proxy is in each switch's table |
|---|---|---|---|---|
| Each node parses 448 KB of YAML (one change) | 25 | 29 | 20 | 0.11 |
| Compressed and compiled; unchanged inventories are reused; reports wake no polls | 1.6 | 4.3 | 4.2 | 0.09 |
| Nodes also skip the checks of each decoy (four runs) | 1.0 to 1.3 | 2.3 to 4.0 | 2.3 to 4.6 | 0.08 to 0.12 |
| The same on an idle machine (six runs of `-benchtime 1x`) | 0.35 to 0.51 | 0.92 to 1.17 | 0.94 to 1.32 | 0.04 to 0.09 |

The goal is met on the idle machine, and missed for a changed inventory on the loaded one. At load averages of 215 to 330, two further runs took
5.1 to 6.4 s for such changes and 1.7 to 2.3 s for rules, and two did not finish in 60 s.

An earlier benchmark took 3.3 s, because its inventory had four decoys. The three changes of the second row were measured only together.
By itself, decoding takes 214 ms as YAML and 11 ms compiled (`BenchmarkDecodeInventory`), and both forms together have 47 KB. The compiled
form is gob with a description of its types. A node of another version parses the text, so that it cannot lose a default.

## Old and empty disks

A controller cannot tell that its disk is old. So whenever the others have a majority it discards its data and rejoins as a
learner, which has no vote until it has caught up. The state is at most a megabyte, and the recovery path is thereby the
path of every restart. The first start uses it too: one controller creates the cluster once all others confirm that they are
empty, and they join.

The price: for a moment the cluster has two voters, and losing one of them then needs that one back.

Without a majority, a controller at first trusted its disk. A snapshot from after its last admission has a valid member id,
and together with a controller that had missed a change it outvoted the one that had it.
`TestRestoredSnapshotCannotOutvoteAConfirmedChange` reproduces that. Now each controller records its latest settings version,
a change is confirmed when a majority has, and a controller votes with its own data only after hearing from all others, and
only while outdated voters stay a minority. This tolerates one old disk. Its price is that a restart while another
controller is down blocks changes until that one returns or the operator passes `--trust-disk`.

Choosing among outdated controllers by a fixed order deadlocked when the first had an obsolete member id. They now announce
themselves, check, and back off for a random time.

## Versions

etcd's revision restarts when all disks are lost, and nodes would then refuse every change as stale. Taking the highest
version that a node reports would let one compromised agent exhaust the range. A change therefore gets the larger of the
previous version plus one and the Unix time. The controllers' initial files are always version 1, so fresh controllers
override nothing until an operator acts.

## What went wrong

- Two controllers that join at once invalidate each other's member list. The loser starts over, 0.5 s later in the run observed.
- `config apply` took 8 s whenever it removed a node, because it waited for that node's lease to expire.
- A node reported a version as applied even if it could not use it. Reports now carry the failure.

## Rules in detail

Erased controllers take the inventory, rules, drains and revocations from the newest cache of any node, except what an operator has set since.
So do controllers that all start on backups, if that node returns within 128 changes.
Of two changes of one setting, the later one stays.
After an erasure, or a start of all controllers, commands [fail until most other nodes have reported](bugs/access-1.md), unless a controller has `--trust-disk`. If a later cache shows that a revoked certificate made a change, all changes since the erasure are discarded.
Controllers sign the settings, so a node cannot forge them. After a new `pki` the signatures are invalid: run `config apply` first, and repeat the drains.

A certificate names a node and its role, which may make these calls:

| Server | Call | Roles |
|---|---|---|
| controller | register, receive settings | nodes in the inventory |
| controller, proxy, capture | change settings, escalate, retire, accept a loss | operator |
| controller | replicate | controller |
| controller, switch, capture | read status, flows or the log | operator, analyst |
| capture | read status or the log | indexer |
| indexer | query the index | operator, analyst |
| proxy | locate a flow, take over | switch |
| switch, proxy, capture | claim a flow, send a commit, ask an arbiter | proxy |
| switch, proxy, controller | join a visit at its witness, store or read its files | proxy |
| capture | append | proxy, agent, capture |
