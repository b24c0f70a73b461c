# host-restart: logins were closed while their full host restarted

State: fixed

- **Found by:** the project's own runs of journal-1.
- **How it showed:** during a clean stop of a host, logins closed with "the machine with the visit's writes is lost", although it had saved them.
- **Cause:** a refused connection told the agent that the host's slots were gone, which was true before hosts saved any.
- **Fix:** for 45 s after the link ends, the agent reports the slots of departed visits that may have written as not ready, so their logins wait.
- **Cost:** if the host does not return, such a login waits up to 45 s before it is closed.
- **Not changed:** a slot that had a connection is reported as gone at once, so that the connection can fail over. Its visit's other logins are closed until then, or until the host runs.
- **Test:** `TestDepartedVisitWaitsForTheRestartOfItsHost`, `TestVisitsSurviveEvictionAndARestartOfTheirHost`.
