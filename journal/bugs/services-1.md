# services-1: the start of a database shows in `df` and `ps`

State: open

- **Found by:** a model that tested an address with several services as a client.
- **Cause:** a database is imitated until its first use, and its template is then copied into the slot's upper layer, which `df` counts.
- **Fixed part:** `ls -la /var/lib` started both databases, 62 MB in all. A listing of that directory that is not recursive now starts none (`TestSlotStartsOnlyTheServersThatItsVisitUses`).
- **Untried:** subtracting the template's size in the intercepted `statfs`.
- **Test:** `TestKnownIssuesOfDatabasesBesideAShell`.
