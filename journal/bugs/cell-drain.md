# cell-drain: a cell that is cut off keeps confirming writes after its drain

State: open

The manual had recorded this, and a model listed it as a known bug.

- **Trigger:** A cell whose own agents own its visits is cut off together with a switch that still gets attackers. It is drained, and stays cut off for over `return_ttl`.
- **Effect:** The other cells give up its owners, so a visit that has kept writing there starts over on them.
- **Fixed part:** If the cell's owners return with empty disks, its proxies [return the records](owner-disks.md), unless those have restarted too.
- **Test:** `TestKnownIssueOfACellThatStaysCutOffAfterItsDrain`.

The other cells cannot tell this cell from a destroyed one, and the cell cannot tell its state from an outage of the controllers. Stopping its writes after `return_ttl` without a controller
would stop every such deployment in that outage. Waiting for the cell without a bound would make a destroyed one stop its shards for good. Agents on three machines in the cell `shared` avoid the case.
