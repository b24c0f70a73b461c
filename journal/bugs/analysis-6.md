# analysis-6: an upload that ended with its proxy was missing for 15 minutes

State: fixed

Found by an independent tester (a model), as analysis-6. `export files` and `export cowrie` omitted it with status 0.

- **Cause:** The hasher ignored `ProxyLoss`.
- **Fix:** It ends the uploads of sessions that the index has marked as lost.
- **Cost:** A command waits until a new loss is 2 s old, so that takeovers are in the log.
- **Test:** `TestSessionOfALostProxyEndsItsUploadAndClosesOnce`.
