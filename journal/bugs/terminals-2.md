# terminals-2: Backspace over a multibyte character changed a stored file

State: fixed

- **Found by:** an independent tester (a model), as terminals-2.
- **How it showed:** while no handoff succeeded, a terminal stored and showed `cafe`. The next login read `caf\xc3e`.
- **Cause:** in the C locale, a slot's readline deletes one byte. The retyping of [clientside-5](clientside-5.md) followed only keys below 0x20, and Backspace is 0x7f.
- **Fix:** Backspace counts as an editing key.
- **Cost:** none.
- **Test:** the case `multibyte backspace` of `TestNextLoginHasTheWriteOfAnEditedLine`.
