# stopped-switch: a stopped switch sent a moved flow to its former owner, which reset it

State: fixed

The project had recorded this case. With two switches, a flow moves while one is stopped, and the router then sends it there.

**Cause.** The former owner's kernel has no socket, and the switch's kernel forwarded its reset. A switch that was only paused did not compare its entries afterwards either.

**Fix.** With several switches, a reset without a socket goes through the switch's process, which first asks the proxies for the flow's owner and corrects its entry.
Without a process it is dropped, so the client retransmits until the switch returns or the route changes. A switch also compares its entries after a pause.

**The same mistake elsewhere.** Both were found by reading, and have no test.

- Two concurrent closes of a moved socket could lift its filter before the kernel had sent the reset.
- A claim created an entry for five days on a switch that would never see the flow end. It now lasts a minute unless a packet arrives; the capture nodes keep the fence.

**Cost.** With several switches, such a reset takes one more round of calls, and stray segments get none while their switch is stopped.

**Test.** `TestStoppedSwitchPassesNoResetOfAFormerOwner`.
