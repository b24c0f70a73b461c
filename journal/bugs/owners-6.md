# owners-6: sessions that a switch resets in a partial partition stay open

State: fixed

Found by an independent tester (a model), as owners-6: 15 of 30.

**Cause.** The owner never learned of a reset through a switch that had lost it. A client's own reset was dropped too, by a switch without an entry for the flow.

**Fix.** When a switch reports a loss, the proxy sends keepalives on the connections that it believes to be on other switches. Switches locate resets like other segments.

**Cost.** Those clients see a keepalive after a partition.

**Test.** `TestOnlyResetSessionsEndInAPartialPartition`.
