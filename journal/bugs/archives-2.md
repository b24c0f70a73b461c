# archives-2: the programs of a restored slot's boot were in no view

State: fixed

- **Found by:** a model that tested visits as a client. Release 8d213c5 does not have the mechanism.
- **How it showed:** what `/etc/rc.local` and its descendants did after a restore was in the log, but hidden.
- **Cause:** they carry the leg of the restore, which no `attach` or `commit` names.
- **Fix:** the proxy logs a `restore` event, which promotes that leg, unless it discards the copy.
- **Left:** a proxy that is lost between the switch of the slot and that event leaves the reports hidden.
- **Test:** `TestDepartedVisitsSurviveTheLossOfTheirFullHost`.
