# operate-5: an export during a loss skipped or mislabelled surviving events for good

State: fixed

Found by an independent tester (a model), as operate-5.

- **Symptom:** a session's connect event was on two missing disks. After one returned, a filtered Cowrie file lacked the session's later command, and an unfiltered one had it with the wrong `eventid`.
- **Cause:** the feed advanced its checkpoint during the loss, although lost records decide how the others are selected and described.
- **Fix:** an export with `--output` or `--follow`, and the webhook, pass nothing while a loss is reported. They continue after the disk's return or `accept-loss`.
- **Cost:** they are late for that time. A single export to standard output, and `sessions tail`, still show what is left.
- **Rejected:** to stop only at a session without a connect event. A lost command can decide a filter too.
- **Test:** `TestExportDescribesSurvivingEventsAfterADiskReturns`.
