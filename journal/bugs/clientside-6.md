# clientside-6: `cd` and then `env` prevented every handoff

State: fixed

- **Found by:** an independent tester (a model), as clientside-6.
- **How it showed:** after `cd /tmp` and `env` in a login shell, both full machines diverged, in 8 of 8 runs. `id; cd /tmp; env | cat` as one command differed too.
- **Cause:** bash's first `cd` appends `OLDPWD` to an environment that it has already built, after `_`. The emulator always used the order of a rebuilt one.
- **Fix:** from the first `cd` until an `export`, which makes bash rebuild it, a listing of the environment escalates.
- **Cost:** such a session takes a slot, even where the order would have been right.
- **Test:** `TestEnvironmentAfterCdIsExactOrUnsupported`.
