# stock-4: on a third-party decoy, writes that resemble reads are lost

State: fixed

- **Found by** an independent tester (a model), with OpenSSH as a cheap decoy.
- **Symptom:** a line submitted with Ctrl-O, `jobs -x touch` and a shell's history were gone after a later connection's verified handoff.
- **Cause:** as in [store-7](store-7.md), which was fixed only for slots, and [stock-3](stock-3.md): an input's text decided whether the visit had to keep it.
- **Fix:** the text is trusted only for a whole command or statement, from a list of known forms, while the visit has written nothing. Every line and control key of a shell, all data of a program or forward, and every command or statement after the first write are logged before their reply, or keep the visit on its server. `jobs -x`, `BEGIN NOT ATOMIC` and `START SLAVE` left the list.
- **Connections** before that of the first evident write are replayed but not compared. They [never were](review2-2.md), and another honeypot's reconnaissance would otherwise prevent most later handoffs.
- **Rejected:** trusting no text at all. Two overlapping connections that only read, as a driver's pool opens them, would then never be handed off.
- **Cost:** such a visit is pinned to its server, and its later connections have no voters. If those inputs overlap with another connection, or follow 512 KiB of output, later connections are not handed off. Each costs an append.
- **Left:** a first command that hides code in a listed form, such as `test -v` with a subscript, is still taken for a read.
- **Tests:** `TestWritesThatResembleReadsFollowAThirdPartyVisit`, `TestKeyThatMaySubmitALinePinsTheVisit`, and those of stock-3.
