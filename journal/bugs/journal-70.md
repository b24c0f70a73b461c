# journal-70: events are silently lost for 30 s after an agent's restart

State: fixed

Found by an independent tester (a model), as journal-70.

The log had 10 of 20 HTTP events and none of 20 programs.

- **Cause:** the dead agent's link lasts for the grace period, and kept taking frames from the host's queues.
- **Fix:** a link takes frames only while it has a connection. What was sent before the host noticed the loss is still lost with the agent.
- **Rejected:** serving only the newest link, since an abandoned dial can arrive after the live one.
- **Cost:** during an outage only the queues buffer, so a recorder can block earlier.
- **Test:** `TestRestartedAgentGetsEveryEvent`.
