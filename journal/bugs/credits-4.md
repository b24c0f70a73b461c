# credits-4: `ssh HOST COMMAND | less` never ends after `q`

State: fixed

Found by an independent tester (a model), as credits-4.

**Cause.** After `eow@openssh.com`, the client grants no window. The exit status waited behind the unsent stdout, which sshd drops.

**Fix.** The adapter drops it too.

**Test.** `TestOpenSSHClients`, case "closed pipe".
