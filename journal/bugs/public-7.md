# public-7: `cause` had two JSON types in Cowrie events

State: fixed

Found by a model that compared the export with public reports about other honeypots, at 5e986ed4.

- **Symptom:** it was a string in a commit and an abort, and an object in programs, files and egress. Search indexes reject one of the two.
- **Fix:** the object is exported as `caused_by`. The log keeps its key.
- **Rejected:** renaming the string, which four releases have written. An index that has mapped it as text would still reject every program.
- **Cost:** a consumer of 5e986ed4 that reads `cause.leg` or `cause.input` must change. The compatibility test applies that renaming to the release's expected output.
- **Test:** `TestEachFieldHasOneJSONType`, which fills every field of every event.
