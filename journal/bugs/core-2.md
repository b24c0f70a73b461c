# core-2: a spliced client never gets a pending reply after its switch is lost

State: open

Found by an independent tester (a model), as core-2 (one fault, `packet_splice`).

- **Promise:** P77, P197 "Flows survive the loss or reboot of a switch", "also those of clients that only read". The splice's limits do not name the switch.
- **Steps:** two switches; spliced Modbus clients send a request that is acknowledged before it is answered; switch-1 is cut off and its route withdrawn.
- **Effect:** each client of switch-1 gets neither a reply nor a reset (30 s). Without the splice all 16 are answered.
- **Cause, by reading:** `listStalledFlows` (`node/proxy/returnpath.go`) reads `Retransmits` and `Probes` of the proxy's own socket, which a splice has frozen. The agent's retransmissions go to the dead switch for good. This is takeover-5 for splices.
- **Fix left to try:** let `splice.Splice` count consecutive retransmissions and window probes towards the attacker, and use that count in `listStalledFlows`.
- **Lab:** `lab up --switches 2 --cheap modbus=3 --packet-splice`; 16 clients write a register; pause the full hosts; each sends a read; `lab fault partition switch-1`, and route through switch-2; resume the hosts.
- **Repetitions:** 3 of 3 runs at 5e986ed4, and a run without the trigger passed.
