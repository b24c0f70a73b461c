# visits-13: a visit's slot expired under an open connection

State: fixed

- **Found by:** an independent tester (a model), as visits-13 and, after a takeover, takeover-7.
- **How it showed:** a connection that had not logged in yet, or had lost its follower, found the files gone after `return_ttl`.
- **Cause:** the slot's timer counted from its last lease, and the record's from its last member.
- **Fix:** every connection renews the visit's slot: when it learns of it, four times per `return_ttl`, and at its end. A Modbus or S7 connection joins its visit before its first request.
- **Cost:** at least two further requests to an agent for each connection of a visit with a slot.
- **Test:** `TestVisitsWithTwoAgentsAndAWitness`.
