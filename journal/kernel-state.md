# When another program removes our rules

## Problem

`nft flush ruleset`, which Debian's `nftables.service` runs at each reload, stopped all sessions while `health` still
passed. A switch without its table became a plain router, and a proxy without its filter acknowledged unlogged bytes.

## Decision

Restoring state leaves a gap of one interval, so each role also has to be safe during the gap.

| Role | What holds without the rules |
|---|---|
| Switch | Only marked packets have a route, and a blackhole rule takes the rest. Only the table sets marks. |
| Proxy | A socket's mark routes its packets back into the tunnel device, where they are dropped. Only the gate clears it. |
| Agent | A second table has the kernel's `owner` flag, which a flush skips. It ends with the process, so the first table stays too. A blackhole rule for each decoy interface stops forwarding without either. |

Tables, rules, routes, neighbors, sysctls, the device and its filter are declared once and compared with the kernel
periodically. Netlink notifications were not tried: they can overflow, so the comparison is needed anyway. Tables are
read back only when the nftables generation has changed. The loop took 1.6 to 1.9% of the CPU time of proxies that used
0.3 cores (two profiles, shared 32-core AMD EPYC VM).

## What went wrong

- Clients of a killed and restarted proxy hung. The dead process's sockets stayed in `FIN_WAIT`, matched the clients'
  segments, and the new gate dropped their replies as unknown. It now resets them.
- Restoring routes waits for the RTNL lock, and delayed the probes that shared its goroutine.
- A user namespace may not rewrite payloads in nftables, so the TTL of echo replies comes from a sysctl.
- Replies to single conntrack and `nft_compat` requests carry `NLM_F_MULTI` without a final message, which hangs a generic client.

Not tested: loading `xt_NFQUEUE` on demand on Linux 6.1, and raising `nf_conntrack_max`, which a lab's namespaces cannot write.
