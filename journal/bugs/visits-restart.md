# visits-restart: a login is refused although its slot returns within 2 s

State: fixed

Found by `TestClosedSessionReplacesASlotThatItsAgentNeverConfirms`, which failed in 2 of 16 runs. An agent and its full host restarted together.

**Cause.** The agent reported the slot as gone before the host had connected. The login waited 2 s for a writer that could replace the slot,
but did not try the slot again, which the host had listed meanwhile.

**Fix.** The login opens the slot once more after that wait.

**Test.** The same. It reaches this case only if the login falls between the two starts.
