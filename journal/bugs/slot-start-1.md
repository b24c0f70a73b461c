# slot-start-1: handoffs time out while the kernel's network lock is contended

State: open

- **Found by:** a model, twice, with about four handoffs a second on a machine that also ran CI, at load averages near 100. For 30 to 50 s, many holds timed out after 5 s, and their commands got fork errors. Handoffs worked again once the load had ended.
- **Likely cause:** `ps` showed sandbox launchers blocked in `register_nexthop_notifier`, beside dozens of other processes that waited for the RTNL lock. That contention continued after the lab was stopped.
  Each new network namespace takes the lock, and the pool of ready slots has a constant size.
- **A holder of the lock** (Linux 7.3, 32 cores, 584 network namespaces, one profile of 3 s): the kernel's `cleanup_net` worker was in `unregister_netdevice_many_notify` for all samples, and 95% of them were in
  `ilookup` below `__kernfs_remove`. The kernel apparently looks up each removed sysfs file of a device in every sysfs superblock, and each sandbox mounts its own.
  The end of a slot would then hold the lock for a time that is proportional to the number of sandboxes on the machine. Sandboxes without a sysfs of their own would avoid that.
- **Its share:** with 228 sandboxes beside other labs, `cleanup_net` took 56% of one core, and `ilookup` 85% of that. A slot's first `ip r` then took 2.4 s at the median in an overloaded lab, since `eth0` needs about ten netlink calls.
  On an otherwise idle machine it took 12% of a core, under `real.yaml` at scale 0.2.
- **Done:** pools [follow demand](../steady-state.md), and a trigger takes the first slot that any start provides.
- **Also done:** sandboxes [read one sysfs through their own FUSE mounts](../full-host-kernel-time.md), which removes that search. Mounting it directly was rejected: they would share inodes, and so see each other through `flock` and inotify.
- **Untried:** the reuse of network namespaces. Other programs can still hold the lock.
- **Test:** none.
