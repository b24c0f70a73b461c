# Port ranges, probes and counts

## Probes

`raw` needed an external decoy and one line for each port, and had no searchable text.

| Option for `"*": raw` | Problem |
|---|---|
| Ordinary sessions on a bundled raw emulator | Each connection takes a lease, joins a visit, and waits for a turn with real sessions. Past `connection_limit`, the scanner's own shell is evicted first, since its source is dominant |
| Record in the switch, from packets | The first bytes need a handshake, and the log's rule for acknowledgements is in the proxy |
| The proxy alone reads, with limits of its own | Chosen |

The limits are on open probes and on their rate, because each one is a session in the log and the index: one scan of 400 addresses
has 26 million. A source's rate is in a fixed table of 4,096 buckets. Dropped probes have their own counter, since
`sessions_failed_total` raises an alert.

One `nmap -sT -p- --min-rate 8000` of one address took 19 s on a shared 32-core VM at a load average of 110, with two proxies.
It saw 65,535 open ports. 2,356 probes were logged and 63,178 dropped. Twenty Telnet sessions of the same lab ran `echo` back to back:

| 5 s | p50, ms | p99, ms | A new login, ms | Failed sessions |
|---|---|---|---|---|
| Before the scan | 3.9 | 24.3 | 110 | 0 |
| During it, four periods | 5.6 to 6.2 | 26.7 to 29.2 | 101 to 139 | 0 |

The proxies used 25 CPU seconds meanwhile, those sessions and the kernel's work on packets included. A SYN scan of all ports
cost them 5 s, and logged nothing. The price of the limits is that a fast scanner's payloads are only sampled.

## Counts

The brief's 460 decoys took 453 generated lines. `examples/fleet.yaml` has 61. YAML anchors cannot number names, and
a template language would hide the lines of mistakes. Numbering all copies from 1 to 400 would rename decoys on other hosts
when one count grows, and so end their visits. Names therefore have one number for each counted level.

## Rules in detail

The limits of probes on each proxy:

| Limit | All sources | One source |
|---|---|---|
| Open probes | An eighth of `connection_limit` | A quarter of that |
| Probes a second | 500, after a burst of 1,000 | 50, after 250 |
