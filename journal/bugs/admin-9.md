# admin-9: one machine was a majority of a visit's owners

State: fixed

Found by an independent tester (a model). Two of three agents shared a machine. They confirmed writes alone, and after that machine's replacement each visit read an older state.

- **Cause:** The ranking, the groups of shared agents and the choice of witnesses counted agents. On two machines, the witness made one of them a majority too.
  Among five owners, two that had lost their disks together also counted each other as a source.
- **Fix:** A visit has one owner among the agents of a machine, and [witnesses](../visit-owners.md) complete the others. An owner that cannot vote is no source while another is unreachable.
- **Cost:** Such a deployment changes its owners once after the upgrade. Two machines need both for a write.
- **Test:** `TestNoMachineIsAMajorityOfAVisitsOwners`, `TestModelOfMachineLoss`, `TestOwnersOfAnEarlierReleaseBecomeFormerOwners`, `TestVisitsOfTheReleaseMoveToOwnersOnMoreMachines`.
