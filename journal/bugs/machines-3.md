# machines-3: `persona learn` changes and drops the machine's own table `sample`

State: fixed

Found by an independent tester (a model), as machines-3.

Without the privilege TEMPORARY, the learner's insert, update and drop reached a permanent table.

- **Cause:** the sample queries used a common name, and no result was checked.
- **Fix:** they use the probe name. MySQL's learner stops them at the first error. PostgreSQL's pipelines its queries, so it first checks the privilege and that no such table exists, and otherwise refuses.
- **Cost:** two more PostgreSQL sessions per learning.
- **Test:** `TestLearnChangesNoPermanentTable`.
