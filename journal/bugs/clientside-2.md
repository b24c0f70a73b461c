# clientside-2: a slot ignored an account's login shell

State: fixed

- **Found by:** an independent tester (a model), as clientside-2.
- **How it showed:** an account from `useradd -s /usr/sbin/nologin` got bash and SFTP. A real sshd refused it.
- **Cause:** the sandbox always ran bash.
- **Fix:** each login reads its shell from the slot's `/etc/passwd`, and runs commands and SFTP with it.
- **Cost:** a login of root makes one more request to the sandbox.
- **Left as it is:** a persona's login to an account of the image, such as `www-data`, gets bash until the visit changes that shell. Following `nologin` would close sessions that the operator has admitted.
- **Test:** `TestLoginRunsTheShellThatItsVisitHasSet`.
