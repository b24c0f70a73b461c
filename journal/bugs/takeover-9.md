# takeover-9: a killed proxy's busy sessions stay open in the log

State: fixed

Found by an independent tester (a model), as takeover-9.

**Cause.** The kernel closed the sockets before the switch listed the flows, and a loss without flows was not recorded.

**Fix.** Every loss of a dead proxy is recorded, unless another switch reaches it.

**Cost.** One record for each switch when a proxy stops.

**Test.** `TestLossOfAProxyWithoutFlowsIsLogged`.
