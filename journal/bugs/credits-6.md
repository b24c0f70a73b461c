# credits-6: a key that forces `internal-sftp` with arguments gets no SFTP

State: fixed

Found by an independent tester (a model), as credits-6.

**Cause.** Only the bare name was recognized, so bash ran it.

**Fix.** `sftp-server` runs with those arguments, and a request for anything else gets sshd's message. With arguments, the log has the
transfer as that program's stdin, and not as SFTP operations.

**Test.** `TestKeyOptions`.
