# backups-4: a resumed export with `--until AGE` skips sessions

State: fixed

- **Found by:** an independent tester (a model), as backups-4.
- **How it showed:** a repeated `export cowrie --output FILE --until 5s` never wrote a session that was younger than that in an earlier run, with status 0.
- **Cause:** the checkpoint compared the text of the filters. The same age is a later bound in each run, and the position had passed the further sessions.
- **Fix:** the checkpoint has the bound's time, so a later run is refused, like one with any other changed filter.
- **Cost:** such an export cannot be resumed.
- **Test:** `TestViewsOmitNoRecords/ssh/age`.
