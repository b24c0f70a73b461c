# spec-6: a decoy can fill the agent's connection tracking table

State: fixed

Found by a reader of external specifications (a model), as spec-6.

Answered DNS flows can be renewed without end, so a limit on their rate bounds nothing. A full table would drop the agent's own connections; that was reasoned, not run.

- **Fix:** a `ct count` rule allows 16,384 open sinkhole flows.
- **Cost:** an agent's hosts share that limit, as they share the rate. The kernel needs `nft_connlimit`.
- **Test:** `TestOpenSinkholeFlowsAreBounded`, with a lower limit.
