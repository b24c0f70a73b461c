# hook-deadlock: a slot's first connection hangs while a program lists processes

State: fixed

Found by a hang of `TestRealOpenSSHThatWasShutDownShowsAReboot` under load: the first login after a reboot met a `systemctl` of the boot.

**Cause.** One mutex covered all hooks. The hook that adds processes held it while it waited for the guest. The guest
was serving a `Dial`, whose intercepted netlink socket waited for the same mutex. Setting the host name could block it too.

**Fix.** The network hook, which never waits for the guest, has its own mutex.

**Cost.** None.

**Test.** `TestNetlinkSocketIsOpenedWhileAHookWaitsForTheGuest`.
