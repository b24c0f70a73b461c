# A sinkhole for every port, and forwarding without a slot

## Problem

In published Cowrie logs, 9 of 21 downloading sessions used a high port, and got a refusal with no URL recorded. `netstat` in a slot
listed the sinkhole's four sockets, and a program could not listen on port 80. Forwarding was 27% of the logins, and each took a slot.

## Listeners that a slot does not list

Linux lists every socket of a network namespace, so a permanent listener must be elsewhere. Only the last option was built.

| Option | Objection |
|---|---|
| nftables `tproxy` to one listener | It stays visible, and each slot needs a table |
| A veth pair to a second namespace | `ip a` shows `eth0@if2` and `link-netnsid`. It took 2.3 ms [before](containment.md) |
| A user-space TCP stack behind `eth0` | It hides both ends of a connection, but the servers in a slot need the local default route to answer the attacker's address |
| Filter `/proc/net/tcp` and `sock_diag` | `/proc/self/net` cannot be covered |
| A listener from `connect` until its client arrives | Chosen |

The seccomp filter passes `connect` and `sendto` to the machine if the address has the length of an IP address. The machine binds exactly
that address, and lets the call continue. Isolation does not depend on it: without a listener the slot's own stack refuses the attempt.
The calls are limited to 1,000 a second, since a UDP flood would otherwise use the host's processors outside its slot's budget. A slot that uses no network now has no sinkhole socket.

A DNS socket was first connected to its last client, once as many source ports had sent as calls had been made. Two clients that got the same
ephemeral port left it listed for 10 s. Among the 65 lookups of `TestSlotAttemptsAreShownWithTheirSession` that has a probability of about 7%, and it failed CI.
The socket is now connected to port 0 of its clients' address, which Linux matches with any port, so nothing is counted. There is one for
loopback and one for the slot's own address. A client that binds a third address is refused.

An agent's sinkhole is already in another namespace than its hosts. It never learns of a half-open scan, so each SYN to another port is still logged.

## Forwarding on the emulator

The replies are one function of the destination and the input, in `decoy/fakeserver`, which the emulator runs as a coroutine. Four things had to change for a replay to match:

- The sinkhole closed with unread input, and the reset could discard its reply. It now drains the input.
- The `Date` of HTTP is a clock field. A TLS handshake is random, so it escalates in the middle of its channel.
- A slot discards input until it has connected. A real client waits for the confirmation, and a replay did not.
- The first lab test showed one recipient twice: the replay had gone on to the trigger before the sinkhole read it, so it was not marked as repeated.
  A replay now waits for a forwarded connection's output before any later input.

A request without a reply, in a connection that is open at the handoff, can still be reported twice.

## Rules in detail

Each address has its own mail greeting and web server name. Other UDP ports, and packets from raw sockets, are refused in a slot and time out on a host.

A slot's sinkhole has no permanent listener: it opens one for each `connect` or `sendto`, until that client arrives. It holds up to 32 connections, each for 5 minutes. After 10,000 such calls, a slot makes 1,000 a second.

Outside slots, an agent's hosts share 200 new sinkhole flows and 2,000 logged packets a second, and 16,384 open flows. The excess is only counted. Ports other than 25, 53 and 80 get 50 of those new flows, and each of their SYNs is a `blocked` event too.
