# An independent check of the takeover

A model that wrote none of it drove labs of build 501821ec with three proxies, one or two switches, and default settings. The clients were paramiko, psycopg2, PyMySQL, smtplib and raw sockets, 18 to 29 at a time.
They typed, appended, uploaded, downloaded, rekeyed, voted, handed off, overlapped in a visit, and used transactions, TLS, SMTP and Modbus. The shared 32-core VM had load averages of 14 to 125.

Seven runs had 53 faults of 0.3 to 5 s: kills, pauses, flapping, partitions, one-way and partial cuts, drains with a fault, faults together with a switch or capture node, and a second fault during a takeover.

| Promise | Check | Result |
|---|---|---|
| No input runs twice or vanishes | 3,818 scripts compared each reply with their confirmed writes. 2,217 were short SMTP sessions | No violation |
| No byte has two values | A packet capture of 5,609 flows, with 2,137 overlapping segments | No violation |
| A closed session does not resume | The same capture | Two SMTP flows got data after a reset, 6 and 27 s after they closed while their proxy was cut off from a switch. Both had ended with `QUIT`; it looks like a closed socket's retransmission |
| The log has what clients sent | `export wire` of 590 connections (32 MB), except for the last 200 bytes, and 19 transcripts of 60 appends | No difference. [successor-death](bugs/successor-death.md) |
| A session survives in any state | 70 sessions through a kill, in 15 states such as a partial packet, a zero window, compression or a 12 MiB transcript | All continued |
| A logged-in session survives | The 53 faults, and 3,117 logins through six kills | [login-loss](bugs/login-loss.md). Two ended with both proxies, and a half-closed one with its own, as documented |
| No client hangs | Timeouts of 20 to 25 s | [takeover-3](bugs/takeover-3.md), fixed |

In one run, 18 scripts got an error for lack of resources. The three that were examined had reached the hold timeout of a handoff. The lab had ten minutes of retained visits and the load average was 120. The cause was not established.

With the fix, a default lab had a pause of 40 s, which showed [paused-handshake](bugs/paused-handshake.md), and six more faults. All 169 scripts of those six passed, and the Cowrie export had the commands of all 17 that were compared.

The bound of 250 ms for healthy proxies was not checked, since the machine was too busy. Neither were packet exports, OpenSSH as the client, or power loss.
