# analysis-19: sessions of a lost proxy never closed in the Cowrie export

State: fixed

Found by an independent tester (a model), as analysis-19. Consumers kept them open.

- **Cause:** The feed dropped `ProxyLoss`.
- **Fix:** The feed adds a close with the reason `proxy_lost`. A position keeps the latest loss of each proxy, so a rebuild repeats none, and it drops the late close of a proxy that was only paused.
- **Cost:** An existing checkpoint gets the closes of earlier losses once.
- **Test:** `TestSessionOfALostProxyEndsItsUploadAndClosesOnce`.
