# added-protocol: an agent rejects the host of a newly added generic protocol

State: fixed

Found by an independent tester (a model), as a lead.

`config apply` stored the version and failed with "has no adapter".

- **Cause:** the agent built its adapters once, from its local file.
- **Fix:** it adds those of new protocols with each version.
- **Cost:** none.
- **Test:** `TestChangeOfAnyKeyKeepsSessionsAndVisits`.
