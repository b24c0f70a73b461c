# promises5-1: during a full host's fault, SSH accepts a replaced password

State: fixed

- **Found by:** an independent tester (a model), as promises5-1.
- **How it showed:** after `chpasswd`, logins during a kill, stop or partition of the full host accepted the persona's password and rejected the new one.
- **Cause:** the proxy took every failure of an SSH account query for one of programs that the visit had broken, and applied the persona's accounts.
- **Fix:** the host reports a failed script as such, if the slot still answers a probe. The proxy repeats a failed query once, which waits for the host. Only a script's failure then lets the persona's accounts apply; any other closes the connection without a verdict.
- **Cost:** a login whose two queries both meet a fault closes. A visit that has made the query hang waits 20 s for a verdict instead of 10.
- **Test:** `TestReplacedPasswordIsRejectedAcrossAHostCrash`.
