# handoff-3: after `sleep 8`, unsupported commands fail for good

State: fixed

Found by an independent tester (a model), as handoff-3, and again as visits-7. All slots were free.

**Cause.** The follower slept again, beyond the hold, and one refusal ended all handoffs.

**Fix.** A long sleep escalates at its start, and a refusal no longer ends handoffs (journal-11). Extending the hold while the target
progresses was tried and removed: it breaks the promised 5 s, as the simulator showed.

**Cost.** A slot for each sleeping session.

**Test.** `TestSessionIsHandedOffAfterARefusal`, `TestReplayKeepsTheOrderAndTheRefusalsOfWrites`.
