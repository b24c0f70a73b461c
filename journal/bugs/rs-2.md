# rs-2: naming `su` logged a write of `/etc/shadow`, and changed its time

State: fixed

- **Found by:** a model that checked the fix of [login-1](login-1.md), which caused it.
- **How it showed:** after `admin` ran `which su`, the Cowrie export had a download of `/etc/shadow`. The file had a new time, and root another hash.
- **Cause:** the recording did not exclude the machine's own write. The script's `utime` had the wrong arguments, and its error was logged only for debugging. Any mention of a program wrote both hashes.
- **Fix:** the write counts as the machine's, and `touch` restores the time. `which`, `ls` and similar commands trigger nothing, and only `su` needs root's hash.
- **A second cause:** 8 of 24 visits still logged the file, with its content from before the hash. The guest's creation of the login's account counted as a change, so `stat /etc/shadow` made the
  recorder keep that version. That creation now counts as the machine's too, and 0 of 72 visits logged the file.
- **Remaining:** a visit that reads `/etc/shadow` as root before and after another user's `su` sees two hashes with one salt.
- **Test:** `TestHashesOfThePersonaAreNoWriteOfTheVisit`.
