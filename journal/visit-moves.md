# Visits under long outages and changes of their owners

## Problem

Time alone ended two things: a former inventory, and an owner's copy of a visit. Neither asked whether the visit had arrived or ended, which lost confirmed writes with every disk intact ([cell-move-files](bugs/cell-move-files.md)).

`TestModelOfLongOutage` was written first. It keeps a visit connected while a majority of its former or new owners is cut off or without power for one to two `return_ttl`, and ends the connection before or after that.
On 90357fc8 it failed 12 of 40 seeds: 11 visits were refused, and one got an empty machine, which the script had not found. Some seeds change no owner, so cells were not needed.

| Cause | Fix | Rejected |
|---|---|---|
| An owner that has lost a connected member deletes the blobs after `return_ttl` | They become orphans for a day. Those count toward no quota, yield their space, and return when a record or a read names them. A member with blobs announces its departure, so a normal expiry still deletes at once | Keeping the record too: a minority would revive an older state. Stopping the clock of an isolated owner: a proxy on its own machine still reaches it |
| The former inventory expires while the new owners have no majority | Its expiry is held while the proxy's watches show that, and then starts anew | A last repair at the expiry: with 128 proxies, their ranks would delay the drain of a lost cell by four minutes |
| Nobody asks the former owners for a blob after the expiry | Reads and repairs search past owners for a blob that the current ones lack, for a day | Copies by the member, which may leave first. A search of all agents, which a double disk loss would repeat for each blob |

A former majority that stays away must still expire, or no drain could give up a lost cell. So what a cell writes while it is cut off for longer than `return_ttl` after its drain cannot be kept.

**Wrong guess.** The departure was first announced by clearing `KeepsVisit`. A short connection's two requests then merged into one that kept nothing, and the visit expired between its returns. An existing test found that.

## Proxies that have missed a change

Only the switches kept logins from such a proxy. Each owner now knows the latest change from its settings and from any repairer, and its views do not count for a proxy that lacked the change at its join. It also refuses that proxy's repairs,
which would end a recovery without the new peers. The change is identified by the settings' last former owners, so their format stays, and a change of the rules stops nobody.

Refusing the existing members too was simpler, but stalls sessions that work. They continue, and their owners report them, which holds the former inventory on all other proxies.
One case [remains](bugs/single-agent-1.md).

## Copies

| Gap | Fix |
|---|---|
| `visit_owner_recovering` fell before the blobs were copied, so the documented procedure could destroy both copies | A repairer confirms its finished plan. "No copy is planned" would never hold under uploads, since the owners are listed at different times |
| A holder confirms, loses its disk and is repaired before the other has synced | A sync that took 100 ms is repeated, so both had the bytes at one time. Repeating every sync would cost each upload a round trip |
| All three repairers of a group fail | An owner without a watch for 3 s says so to its members, whose proxies then repair for five minutes. Giving every proxy a duty only raises the three |

## Evidence

With each of the eight changes removed in turn, at least one test failed. `TestModel`, `TestModelOfCellTransfer` and `TestModelOfLongOutage` then passed 10,800, 5,400 and 2,700 seeds.
Reading found one more gap: a restart took orphans for ordinary blobs, and deleted them after `return_ttl`. It has a directed test.

In a lab of two cells with a `return_ttl` of 20 s, 12 OpenSSH clients wrote 200 kB and stayed connected, while one group was cut off for 70 s from just before a change. With the former group away, 10 later read their file. The other two
had disconnected before the fault, and their visits had expired. With the new group away, all 12 did. The same lab then reported the erasure of one cell's capture nodes, while all its other nodes and the shared agents were down.
