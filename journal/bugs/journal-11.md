# journal-11: one refusal prevents every later handoff

State: fixed

Found by a model that read the project's journal. After one fork error, all unsupported commands of the connection failed.

**Cause.** No full machine could reproduce the refusal.

**Fix.** The substitutes of visits-1, for all six protocols.

**Cost.** While no slot can be had, each unsupported input waits again, up to 5 s. A refusal without a substitute, or one of a background
job, still ends handoffs.

**Test.** `TestSessionIsHandedOffAfterARefusal`.
