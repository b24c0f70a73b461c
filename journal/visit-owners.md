# Owners on different machines

## Problem

A visit's owners were three agents, whatever their machines ([admin-9](bugs/admin-9.md)), and a single agent was the only owner ([owner-disks](bugs/owner-disks.md)). One machine's loss could thus roll a visit back unnoticed.

## Selection

| Agents on | Owners of a visit |
|---|---|
| Three machines or more | The first agent of each of three machines, in the rendezvous order |
| Two | One agent of each, and one or three witnesses, as before |
| One | One agent, and two witnesses on other machines |
| Fewer than three machines in all | Two owners on each, so a majority of three spans both and any one process may fail. If a machine has only one candidate, one owner on each |

| Rejected | Why |
|---|---|
| Refuse two agents on a machine in `config check` | An agent for emulators beside one for guests is a supported layout |
| Keep the ranking, and require two machines in each majority | All three owners of a visit can be on one machine, whose outage would stop it |
| The same rule for two machines only | It tolerates the failure of only one of the two agents. Four owners need no new rule |

A test of 10,000 layouts checks that no machine is a majority, and that no visit needs a controller.

## Upgrade

The visits that an earlier release has stored are on its owners. Settings whose compressed inventory lacks the comment `owner rule 1` therefore keep the earlier rule. If the rules differ, the leading controller stores the next version,
in which those are former owners, and the visits move as after any change. The alternative, that each proxy treats the earlier owners as former for `return_ttl` after each start, needs no controller.
But the outage of the shared machine would then stop visits after every restart of a proxy, also in a deployment that never had the earlier rule.

## If most disks are lost

| Option | Assessment |
|---|---|
| Refuse all visits of those owners for `return_ttl` | Sound if some node remembers the owners' disks. But nobody can tell a lost visit from a new one, so the honeynet would stop for ten minutes, also when the third owner has everything |
| Proxies keep a mark for each written visit | A mark needs a ballot between two real ones |
| **Proxies keep the last record, and return it** | Built. It is the merge that a repair already does, and a visit with small files or a slot even continues |

Logins that have waited for the owners would race with the proxies, so a majority without files waits 3 s from the last step of its recovery or the last returned record. A proxy skips that wait
for the first start of an owner that it sees. Otherwise each new deployment would stall. A wait for every proxy would need a call from each proxy to each owner, and a timeout all the same.

Owners without files used to pass for a new deployment if they were a majority. They cannot tell that from the loss of their disks while the third owner, which has the visit, is down. That exception is gone,
and with it the test that required it. A new deployment with a missing owner now serves that owner's visits after `return_ttl`, or once it is removed. `lab up` waits until the owners have caught up.
