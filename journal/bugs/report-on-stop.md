# report-on-stop: an orderly stop loses the last reports of files

State: fixed

Found by an independent tester (a model), in [the check of upgrades](../upgrade-check.md). The tutorial's script was missing after `lab down`.

**Cause.** A stopping host closed its link first and its slots afterwards, so their recorders' last reports, including the final scan, had nowhere to go. A lab also stopped hosts and agents at once.

**Fix.** The host flushes its recorders, and keeps its link until the agent has stored everything, for at most 2 s. What remains after its slots have ended goes to `reports.json` beside the suspended slots.
The next process continues those reports' IDs, so the agent's first acknowledgement removes the ones that it has. A lab stops hosts before agents.

**Cost.** A stop takes longer by the final scans and the agent's sync, or by 2 s if the agent is silent.

**Remains.** A crash of the host still loses up to a second of reports. So does the stop of a cheap or whole host while its agent is down, with a warning, since those have no directory.

**Tests.** `TestOrderlyStopRecordsTheLastFiles`, `TestRestartedHostSendsTheReportsThatNoAgentHasStored`.
