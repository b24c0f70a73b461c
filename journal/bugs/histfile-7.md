# histfile-7: a saved line with a Tab changed a write while no slot was free

State: fixed

- **Found by:** an independent tester (a model), as histfile-7.
- **How it showed:** without a full host, a second terminal recalled a saved line with a pasted Tab, and redirected it to a file.
  At the next login, the file had the output of the first terminal's line.
- **Cause:** a slot did not retype a line with a control character, so its bash ran the line that it had recalled itself.
- **Fix:** a slot retypes such lines too. That change preceded the report, and needed no addition.
- **Test:** the last case of `TestNextLoginHasTheWriteOfALineFromSavedHistory`.
