# machines-4: libvirt domains that keep files or have another network device are accepted

State: fixed

Found by an independent tester (a model), as machines-4.

A disk outside the snapshot, a writable `<filesystem>` and a PCI `<hostdev>` all passed.

- **Cause:** the check read only interfaces, and disks only without a snapshot.
- **Fix:** only listed device types and QEMU options pass, and a writable disk must be in the snapshot. Checked with libvirt's test driver only. UEFI variables and TPM state are still accepted: they hold no files, and common guests need them.
- **Cost:** such domains no longer serve.
- **Test:** `TestLibvirtResetsOnlyDomainsThatAreContainedAndForget`.
