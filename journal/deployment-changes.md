# Each change of the deployment is refused or harms no visit

## Problem

Five finds on 5e986ed4 were accepted changes that cost visits their writes. Each was found by trying one key, so others were likely.

## The test

`TestEachChangeOfTheDeploymentIsRefusedOrHarmsNoVisit` shuffles 141 changes by `-seed`, draws their values and nodes, and divides them among four labs. During each change, and
during the restarts that `config apply` asks for, seven visits read back their last write and make another: a shell on an emulator, one in a slot, four databases and a PLC. A new
visit begins after each lasting change. A connection may close, but a read has one right answer, and must get it within two minutes. `TestChangesCoverEveryKeyOfTheDeployment` fails for a key without a change.

A lab cannot start a process with a new name or address, so such a change is undone after one round. External and virtual machines are listed under an agent that never runs. They
test the inventory's effect on visits, and not those machines. A `return_ttl` that ends visits on purpose is left out.

## Finds

- [changes-1](bugs/changes-1.md): the removal or renaming of a full machine destroyed slots that had no archive.
- [changes-2](bugs/changes-2.md): a protocol that left a full machine's list closed the visits in its slots.
- [changes-3](bugs/changes-3.md): the connections of a removed proxy hung.

## Removing a full machine

| Option | Assessment |
|---|---|
| Refuse while the machine has any slot | Safe, but a renaming would take `return_ttl`, although archived visits move unharmed. |
| Keep a removed machine until its slots are archived | Proxies find a slot's agent in the inventory, which no longer has it. |
| Refuse while a gauge counts unarchived slots | Built first. A visit can write between the reading and the rollout, so the test had to pause its visits. |
| **Count and fence in one call to the agent** | The count stays true until the rollout. Logins to those slots wait meanwhile, and then restore their archives. |

## Cost

Each lab took 133 to 157 s on a 32-core AMD EPYC VM with a load of about 60. With seed 1, 15 changes were refused.
