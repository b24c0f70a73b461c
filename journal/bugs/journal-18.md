# journal-18: a second silent capture machine prevents a takeover

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-18.

The backup must read all machines but one, or it could miss acknowledged input. Busy sessions are reset by design, as the promises allow.

The fence at the capture nodes does not help. A writer may use any two machines, so the two silent ones can hold a later record of the session, and the
others look the same as if they did not. Resuming would then void acknowledged input.

**Why no fix keeps the other promises.** Take capture machines A to D, with the proxy on A and its backup on B, which hears only B and C.

1. A and D are down, and the session is idle.
2. A and D were cut off from B and C. The proxy made an input durable on A and D, acknowledged it, and exited.

B and C hold the same data in both cases, so a backup that resumes in the first voids acknowledged input in the second. It needs a third witness, or the second case must not occur:

| Option | Why it fails |
|---|---|
| The decoy's count of inputs | It lacks acknowledged bytes that are no whole message yet. |
| The client's sequence numbers | The attacker controls them, and could have logged input voided. |
| The switch | Its kernel tracks acknowledgements but does not export them, and any of several switches may have carried one. |
| The first record after a checkpoint also waits for the backup, or for two machines besides the proxy's own | A proxy that reaches only two capture machines would stop serving, which the promises allow only with fewer. |
| The proxy tells its backup which machines it has stopped using | It helps only if D failed well before. The proxy could use D again only after telling the backup, which is the same stall. |

The promises allow a reset when a proxy dies, so the reset stays.

`TestKnownIssueOfAPausedCaptureNodeThatPreventsATakeover` is expected to fail.
