# slot-start-1: handoffs time out while the kernel's network lock is contended

State: open

- **Found by:** a model, twice, with about four handoffs a second on a machine that also ran CI, at load averages near 100. For 30 to 50 s, many holds timed out after 5 s, and their commands got fork errors. Handoffs worked again once the load had ended.
- **Likely cause:** `ps` showed sandbox launchers blocked in `register_nexthop_notifier`, beside dozens of other processes that waited for the RTNL lock. That contention continued after the lab was stopped.
  Each new network namespace takes the lock, and the pool of ready slots has a constant size.
- **Untried:** size the pool by demand, or reuse network namespaces.
- **Test:** none.
