# machines-9: a whole guest reports 8 GB but has 2 GiB

State: fixed

Found by an independent tester (a model), as machines-9.

Reserving 2.5 GiB of huge pages made the guest's OOM killer end the visit.

- **Cause:** the reported size is fixed, so that one persona fits all hosts, but root reaches the real kernel.
- **Fix:** a whole guest has 8,192 MiB by default, also as an exported domain. Reporting the real size would contradict the emulator's earlier answers.
- **Cost:** a visitor can occupy 8 GiB of the hypervisor. An operator's lower `memory_mib` brings the mismatch back.
- **Test:** `testRootOverKernel` in `test/vm`.
