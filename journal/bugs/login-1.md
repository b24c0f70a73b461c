# login-1: `passwd` and `su` rejected the persona's passwords

State: fixed

- **Found by:** a model that tested logins on 5e986ed4. 8d213c5 has it too.
- **How it showed:** `admin` logged in with the persona's password. `passwd` answered that one with "Authentication token manipulation error", and `su` root's with "Authentication failure".
- **Cause:** the proxy checks the persona's passwords. `/etc/shadow` had a made-up hash for root, and `*` for other logins.
- **Fix:** a session of another user than root carries its password and root's. Before the first command that may check one, the slot writes their hashes, with salts that are derived
  from the host name. Those salts tell the login's query that the persona's accounts still apply.
- **Options:** a yescrypt hash takes tens of milliseconds. Two at each bind would delay every handoff, and keep speculative slots from being reused. No system call precedes
  PAM's check in both programs. So the names `su`, `sudo`, `passwd`, `chsh` and `chfn` in a command or an uploaded script are the trigger.
- **Remaining:** a binary that calls them first, or a script from an earlier connection, is still rejected. `TestKnownIssueOfAProgramThatCallsSuWithoutNamingIt` shows that. Only the login's password and root's first one work.
- **Test:** `TestVisitLogsInWithItsOwnCredentials` and `TestVisitLogsInToOpenSSH`, case "passwd and su".
