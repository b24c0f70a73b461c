# operator-5: a refused change of `return_ttl` was stored and used

State: fixed

- **Found by:** an independent tester (a model), as operator-5.
- **How it showed:** `config apply` failed, proxies used the value, and later drains failed.
- **Cause:** agents rejected the settings after the controllers had stored them, and before they applied drains.
- **Fix:** agents apply a new `return_ttl` while they run. One that must reject a changed protocol still applies hosts and drains.
- **Cost:** none.
- **Test:** `TestVisitsWithTwoAgentsAndAWitness`, `TestAgentRejectsSettingsThatNeedRestart`.
