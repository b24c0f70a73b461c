# reboots-1: an agent's restart destroyed visits that its host could suspend

State: fixed

- **Found by:** an independent tester (a model), as reboots-1.
- **How it showed:** with more visits than `session_limit`, a login during the agent's restart reset other, written visits.
- **Cause:** the host sent its slots and its first report from two goroutines. For up to 160 ms the agent had the slots, and assumed a host without spare resources or suspension.
- **Fix:** the report precedes the list on the same ordered channel.
- **Cost:** none.
- **Test:** `TestCapabilitiesPrecedeTheListOfSlots`.
