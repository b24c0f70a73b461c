# outdated-checkpoint-test: a fault test failed when its kill came late

State: fixed

- **Found by:** a CI run under load.
- **How it showed:** `TestOutdatedCheckpointIsNotResumed` expected ten resets, and five sessions were taken over. A delay of 1 s before the kill gave the same result.
- **Cause:** the test's broken build is meant never to renew a checkpoint. It still did so through `hasNewEpoch`, which each input on a full machine sets, and a current checkpoint is rightly resumed.
- **Fix:** the build ignores that flag too. The assertions are unchanged, and pass with and without the delay.
- **Cost:** none.
