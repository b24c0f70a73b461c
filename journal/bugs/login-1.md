# login-1: `passwd` and `su` rejected the persona's passwords

State: fixed

- **Found by:** a model that tested logins on 5e986ed4. 8d213c5 has it too.
- **How it showed:** `admin` logged in with the persona's password. `passwd` answered that one with "Authentication token manipulation error", and `su` root's with "Authentication failure".
- **Cause:** the proxy checks the persona's passwords. `/etc/shadow` had a made-up hash for root, and `*` for other logins.
- **Fix:** a session of another user than root carries its password and root's. While such a user's `execve` of `su`, `sudo`, `passwd`, `chsh` or `chfn` waits for the recorder, the slot writes their hashes, with salts that are derived
  from the host name. Those salts tell the login's query that the persona's accounts still apply.
- **Options:** a yescrypt hash takes tens of milliseconds. Two at each bind would delay every handoff, and keep speculative slots from being reused. No rare system call precedes PAM's check in both programs.
- **First fix, since deleted:** those names in a command or an uploaded script were the trigger. It missed a binary that calls them, and a script from an earlier connection.
- **Cost:** none for other programs: the recorder has already read the set-user-ID bit.
- **Remaining:** only the login's password and root's first one work. Root's hash changes once another user has run `su`. A host that cannot record programs writes no hash.
- **Tests:** `TestVisitLogsInWithItsOwnCredentials` and `TestVisitLogsInToOpenSSH`, case "passwd and su"; `TestProgramThatCallsSuWithoutNamingItIsAccepted`, `TestScriptOfAnEarlierConnectionCallsSu`.
