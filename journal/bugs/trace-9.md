# trace-9: a proxy that failed during a snapshot blocked the archive for 12 s

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs.
- **How it showed:** the visits whose job it was running were refused after their host's loss.
- **Cause:** the agent sent no job during a transfer, and a lost proxy's transfer lasted for a third of `lease_grace_period`.
- **Fix:** a transfer counts only while its proxy's connection works, and ends with its last byte. Successive jobs go to different proxies, and an unanswered one lengthens no delay.
- **Test:** `TestTransferOfALostProxyDelaysNoArchiveJob`.
