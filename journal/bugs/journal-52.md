# journal-52: root could not raise `ulimit -n`

State: fixed

- **Found by:** the project's own records. An independent tester (a model) reproduced it, as journal-52.
- **How it showed:** `ulimit -n 65535` failed, and succeeds on Debian 12.
- **Cause:** a hard limit of 4,096 was the only bound on a slot's descriptors.
- **Fix:** descriptors count toward the memory limit (journal-26), and the hard limit is Debian's 1,048,576. The decoy host's own hard limit caps it; the unit and the guest have that value. The tester's script needs a host with 65,535, and the test machine had 20,000, so the fix was seen only up to that.
- **No bug:** a write to a sysctl and a further raise need capabilities that P113 denies to a slot. The comparison with a real server is a gap of the checks.
- **Cost:** none.
- **Test:** `TestRootCanRaiseTheDescriptorLimit`.
