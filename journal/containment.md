# Containment and the sinkhole

## Problem

The attacker has root on the decoy, so the rules must be outside it and must outlive our processes. Attempts should look plausible and be tied to a session, while slots are created at up to 200 a second.

## The agent forwards nothing

Because the agent relays sessions, no decoy packet ever has to cross it. The rules therefore hold no address and no per-session state, and match the interface prefix `decoy`. A change of inventory needs no rule update, and an interface that is added or forgotten is contained as well.

A drop in the forward chain is not enough. With a spoofed source, the decoy can make the agent's own kernel carry its bytes out. `decoysplice doctor` has four such probes:

| Probe | Carrier | Stopped by |
|---|---|---|
| Echo request | Echo reply | Deciding in prerouting |
| TTL 1 | Time exceeded, sent before the forward hook | Deciding in prerouting |
| DNS query | The sinkhole's reply | Reverse path check |
| Unknown IPv6 hop-by-hop option | Parameter problem, sent before prerouting | An output rule |

All four arrive without rules. In a build without the header and output rules, the last two still arrive, though every direct probe is dropped. That build is now a test of `doctor`.

## The network of a slot

`go test ./internal/dataplane/contain -bench Slot -benchtime 50x`, three runs on a shared and heavily loaded AMD EPYC guest; creating the namespace is excluded:

| Option | Set-up, ms |
|---|---|
| A veth pair with addresses and a route | 2.27, 2.34, 4.06 |
| No link: a local default route, and sockets opened inside the namespace (chosen) | 0.47, 0.49, 0.57 |

The veth would also need an address per slot, forwarding on the decoy host, rules between slots, and a defense against one slot spoofing another to misattribute events. Without a link, the socket that saw the packet identifies the session, and the slot is contained even on a host with no rules. The cost is realism: the slot's [`eth0`](intercepted-calls.md) carries no traffic, and every address is 0 hops away. A TUN device with a user-space stack would fix that. It was not tried, because `/dev/net/tun` is not available to every unprivileged user.

## Wrong guesses in the tests

- The first end-to-end test would have passed for IPv6 without testing it. The rules also drop neighbor discovery, so the probes never left the decoy. This showed because each phase first requires every probe to reach the agent's interface. The sender now has a static neighbor entry, as root could.
- The control waited 8 s for the TTL probe under the kernel's ICMP rate limit. That limit could also hide a leak, so the test turns it off.
- The lab's agents do not forward, so removing the rules alone would prove little. The test enables forwarding for both IP versions first.

## Events

Blocked and sinkholed attempts have separate token buckets. With one, a port scan would use up the tokens and hide the URL of the download that follows it, which is what an analyst most needs. The agent writes events to its own stream rather than through the proxy, because a retained slot keeps running after its session has closed.

## Failing closed without nftables

With the agent stopped and its table deleted, hosts reached the agent's machine and made it answer forged sources.

| Option | Outcome |
|---|---|
| Bring the links down on exit | Not built. It does nothing after SIGKILL |
| A stateless tc filter | Not built. It must pass the sinkhole's ports, which without the redirection are the machine's own |
| tc sets `PACKET_OTHERHOST`, and nftables undoes it | Complete and small, but needs `act_skbedit`, which the test kernel lacks |
| The rules mark what they accept, and a routing rule before `local` discards the rest | Chosen |

Routing rules alone had three gaps. The kernel routes an ARP request before answering, so an `arp` table marks those.
It delivers broadcasts and multicast without a rule lookup, so a classic BPF filter drops them. It sends an
ICMPv6 parameter problem before routing, so a rule discards that on output.

One run in twelve still reflected a DNS query. A table's change is not atomic for a packet, which can miss the chain that checks
sources and meet the one that marks. Reordering the chains for deletion was not enough, since creation has the same race. The first
chain now sets a mark that the second requires.

The `local` rule stays at priority 0 and only moves to its end: `ip rule flush` would delete it at any other priority.

## Each guard removed under a QEMU guest

On 7c7c789, an attached guest sent the 15 IPv4 probes to three lab addresses five times a second, from a raw socket. The nftables ruleset, the interface's routing rules and its ingress filter
were each removed twice in a row, with the agent running, paused and killed. In all 18 cases every probe reached the agent's machine, nothing reached the switch, internet, attacker or operator, and the agent
restored the guard once it ran. With all three removed and the agent killed, all 15 reached the switch.

CI does not repeat this run, which took six minutes. It had no IPv6, and no [bridged or renamed](bugs/recovery-5.md) interface.

## The decoy namespace

Rules in the machine's own namespace grew one guard for each way around them: routing rules, an ingress filter, ARP and bridge tables and a link group. [recovery-5](bugs/recovery-5.md) still needed only three ordinary commands. The links now end in a namespace that has no other link.

| Question | Options | Choice |
|---|---|---|
| Lifetime | A namespace of the process destroys its veth and tap devices when the agent exits. | A mount under `/run/netns`, made by a separate unit: a unit with `ProtectSystem` has its own mounts. |
| Entering it | `setns` for each dial keeps `CAP_SYS_ADMIN` in a process that parses attackers' bytes. A user namespace needs a second process, since `setns` also checks the caller's own user namespace. | One thread enters it, and the process drops the capability. A dial gets its socket from that thread with `dup3`, before `connect`. |
| Who moves a link | The operator, which changes every deployment's provisioning. | The agent. A move deletes addresses, so they are first saved in the link's alias, which it keeps. |
| libvirt | It opens a tap by name in its own namespace at each start. A paused start was tried, and its test driver refuses the flag; a clean guest on a down link needs none. | The used guest is stopped, and the tap is lent for the one call. Only the test driver has run this. |

The first version relied on `ip_forward=0` between decoys. With that set to 1 and no tables, the lab's probes reached another decoy host, so a routing rule now discards whatever is not local.

## Rules in detail

Inside, the nftables table `inet decoysplice_contain` drops IPv6, IP options, fragments and spoofed sources, and nothing is forwarded between hosts. In the machine's own namespace, tables of that name drop everything from an interface named `decoy*`. The tables stay when the agent exits. A running agent owns undeletable copies, restores the others twice a second, and brings down any other interface in its namespace.

A hypervisor opens a tap by its name. While libvirt or a `reset_command` resets a VM, its tap is therefore in the machine's namespace, down and without addresses. The agent first stops a libvirt guest. A `reset_command` must stop its guest before it brings the tap up. Start such a VM only through its agent.

No reply to an attacker waits for an event. A host keeps each until its agent has synced it to `spool.db`, which holds 512 MiB for the capture nodes (`decoysplice_spool_bytes`). Past that, attempts are counted. A damaged file is kept as `spool.db.damaged`, and its readable events are logged. Packets that are blocked outside slots get no event while the agent is stopped.
