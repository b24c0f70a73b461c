# upgrade-4: an upgrade that gave the persona variety locked visits out

State: fixed

- **Found by:** a model that ran `lab up` of 5e986ed4 in a lab of 8d213c5.
- **How it showed:** the address had another name, and the password of a visit with a slot was rejected.
- **Cause:** that of [admin-3](admin-3.md). A record of an earlier release has no identity.
- **Fix:** a slot uses the host name and boot time of its own binding, which every release has saved.
- **Test:** `TestVisitsOfTheReleaseKeepTheirFiles`, which now adds variety and a role between the builds.
