# added-owner: a failure just after `config apply` stopped logins for `return_ttl`

State: fixed

Found by CI: `TestLoginsSurviveAFailedAgentAfterTheRemovalOfAnother` failed once, and then in 3 of 30 runs at a load average above 100.

- **Symptom:** an agent was removed, and another killed within 200 ms. Logins were refused with "no majority of the visit's owners answers".
- **Cause:** the change made the switch a witness. An owner without files cannot tell its first start from a lost disk, so it votes only once it has heard all others. The kill preceded that round. The refusal is right, but `config apply` had already reported the change as complete.
- **Fix:** the command waits up to 15 s for the added owners to catch up, and names those that have not.
- **Cost:** a change of owners takes one repair round longer.
- **Test:** that test, which also requires the witness to have caught up when the command returns.
