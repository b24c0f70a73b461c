# Telnet, and protocol descriptors

Telnet was 19% of the connections of the real sensors that logged it. A generic framing could relay it, but needed the
operator's own decoys and had no login events. Adding a built-in protocol touched about 15 files outside its packages.

## Descriptors

`protocol.Descriptor` is a struct of values and functions with cautious defaults, beside each adapter. An interface
was rejected: Modbus needs 7 of its 15 members, and Telnet 3. The shell's classifiers moved to `protocol/shell/determinism`,
and the text rules of SQL to `sqlwire`, so that a descriptor imports nothing above its package.

Names are still compared where a role has a feature of one protocol: the cancel of PostgreSQL and SMTP's splice setup in the
proxy, the sshd of an external machine in the agent, and uploads and pcapng in the analysis. A new protocol needs none of those.

## What a Telnet session is to the rest of the system

| Option | Cost | Outcome |
|---|---|---|
| A protocol `telnet` throughout, with a trait "has a shell" | About 50 comparisons with `"ssh"` to change. Every rules file, persona, pool and decoy list needs a second entry, and a released rules file escalates nothing | Rejected |
| An adapter that speaks SSH to the SSH adapter | A key exchange for each session, and two states to save | Rejected |
| The adapter emits shell messages, and the binding's protocol is `ssh` | One field in the binding and one in the connect event | Chosen |

Votes, handoff, takeover and visits worked in their first run. The connect event needs `decoy_protocol` because
released logs can have a generic protocol named `telnet`, whose message kinds collide with the shell's.

A first version showed `REMOTEHOST` and no `SSH_CLIENT` unless the machine was external. With `real: true`, `env` then aborted
the handoff. The variables now follow the persona's least flexible decoy. An external host would also have been dialed on port 23.

## The real server

We ran Debian 12's inetutils-telnetd 2.4 and login in private namespaces against four clients: silent, refusing, agreeing and stock.
The unit tests have its bytes. It has three rounds of options, and a stray NUL after two subnegotiations.

| The real server | Ours | Why |
|---|---|---|
| Waits forever for answers, even if the client types | Goes on at the first key, or after 2 s | Many bots do not negotiate |
| Flushes input before `Password:`, so a pipelined login hangs | Keeps it | The commands are the evidence |
| Takes CR LF as two lines in binary mode | Only if the client's login did not use pairs | Bots agree to every option |
| Clears the eighth bit without binary mode | Keeps it | Evidence |
| Sends an urgent byte at Ctrl-C | Does not | The send queue has no urgent data |

After the 2 s we first sent the remaining rounds too. With some host names the total was 132 bytes, and nmap reported
"Nagios NSCA". Without them it reports `telnet`, as for the real server.

Mirai's preamble (`enable`, `system`, `shell`, `sh`) gets the replies of Debian, but escalates: at its first NUL, or else at
`sh`, since the emulator has no interactive dash. Each such login therefore takes a slot.

## Measurements

All on a shared 32-core VM. The runs below had 8 cores of their own, and shared memory and disk with other work.

300 sessions logged in and typed five lines on a terminal, over SSH and Telnet in turn, for 15 s without pacing.
Both saturated the cores and missed the stated load, so only the ratio says something: Telnet costs a proxy about as much as SSH.

| | Logged exchanges | Proxies' CPU seconds | ms for each exchange |
|---|---|---|---|
| SSH | 15,768; 15,358; 15,395 | 21.6, 22.1, 22.1 | 1.37, 1.44, 1.44 |
| Telnet | 17,426; 18,455; 17,618 | 23.0, 26.0, 23.3 | 1.32, 1.41, 1.32 |

`workloads/fleet.yaml` has Telnet, several services of one address and high-port downloads under seven faults.

| Variety | Sessions | Violations | Checked | Handoffs within 20 ms, and 150 ms | CPU seconds: proxies, full hosts |
|---|---|---|---|---|---|
| Off | 814 | 0 | 8,644 exchanges, 500 reads of state, 77 migrations | 93.9% and 100% of 131 | 33.1, 34.4 |
| On, as shipped | 841 | 0 | 8,715 exchanges, 528 reads of state, 58 migrations | 95.5% and 100% of 134 | 30.6, 41.2 |

The sessions that ended with a proxy had not logged in. The killed full host ended 1 and 6 of its own. An earlier run at a load average of 200 had no violation either,
but three handoffs missed their 5 s while a killed full host restarted on the same kernel. We did not find out why.
The fleet's features were not measured at the peak's load.

## Rules in detail

For the sake of bots, the server differs from the real one:

- It shows the prompt to a client that types instead of negotiating, or that is silent for 2 s.
- It keeps a password and commands that are sent ahead of their prompts.
- A line can end with CR LF, CR NUL, CR or LF. Eight-bit input is kept, and no urgent data is sent.
