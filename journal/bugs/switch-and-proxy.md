# switch-and-proxy: a proxy that restarted before the only switch reset its sessions

State: fixed

- **Found by:** a model, in [a check of the promises](../final-promise-check.md#finds): 17 logged-in sessions in one fault.
- **Cause:** a standby cannot win its ballot without a switch. Meanwhile the kernel of the restarted proxy answered the clients' segments with resets, which only a deployment with several switches checked.
- **Fix:** every switch passes a reset without a socket only after it has asked for the flow's owner. In its first 3 s it takes no flow for unowned, since the ballots that waited for it are still open.
- **Cost:** while the only switch's process is stopped, a client whose connection is really gone gets no reset. Such resets otherwise take one round of calls.
- **Remains:** a session still ends if its proxy fails within 1.5 s of a switch and so many capture nodes that no quorum remains.
- **Test:** `TestProxyThatRestartsBeforeTheOnlySwitchResetsNoSession`.
