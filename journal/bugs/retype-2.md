# retype-2: a typed-ahead line with Ctrl-D stored a wrong write

State: fixed

- **Found by:** an independent tester (a model), as retype-2.
- **How it showed:** a terminal confirmed `zz`, and the next login read `zzecho zz`. The fix of [unknown-line](unknown-line.md) caused it.
- **Cause:** Ctrl-D made the line discipline queue the start of the line, which the retyping then could not erase.
- **Fix:** the retyping also queues keys that clear readline's line, as [shells-6](shells-6.md) describes.
- **Cost:** none.
- **Test:** the case `Ctrl-D typed ahead` of `TestNextLoginHasTheWritesOfLinesWithControlKeys`. Without the fix it depends on timing, and this case alone was not seen to fail.
