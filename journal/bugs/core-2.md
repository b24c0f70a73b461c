# core-2: a spliced client never gets a pending reply after its switch is lost

State: fixed

Found by an independent tester (a model), as core-2 (one fault, `packet_splice`).

- **Promise:** P77, P197 "Flows survive the loss or reboot of a switch", "also those of clients that only read". The splice's limits do not name the switch.
- **Steps:** two switches; spliced Modbus clients send a request that is acknowledged before it is answered; switch-1 is cut off and its route withdrawn.
- **Effect:** each client of switch-1 gets neither a reply nor a reset (30 s). Without the splice all 16 are answered.
- **Cause:** `listStalledFlows` (`node/proxy/returnpath.go`) reads `Retransmits` and `Probes` of the proxy's own socket, which a splice has frozen. The agent's retransmissions go to the dead switch for good. This is takeover-5 for splices.
- **Lab:** `lab up --switches 2 --cheap modbus=3 --packet-splice`; 16 clients write a register; pause the full hosts; each sends a read; `lab fault partition switch-1`, and route through switch-2; resume the hosts.
- **Repetitions:** 3 of 3 runs at 5e986ed4, and a run without the trigger passed.
- **Fix:** `connection.getActivity` is the one source of a connection's idle time and unanswered segments. It asks the splice if there is one, and else the kernel. The splice counts the decoy's retransmissions of the oldest segment, and its probes, since the attacker's last segment.
- **Cost:** a clock reading for each spliced segment with new data, and a mutex for each spliced session twice a second (not timed).
- **Left, by reading:** `probeClient` and `handleStall` still use the frozen socket. The first sends a spliced client no keepalive, and the second gives it no limit while the log is down.
- **Tests:** `TestSplicedClientGetsItsReplyAfterTheLossOfItsSwitch`, `TestActivityCountsNewDataAndUnansweredSegments`. The tester's script passes.
