# journal-16: a failover closes a session that no decoy reproduces

State: no bug

Found by a model that read the project's journal. It followed a delivered giveaway, or the notice of a killed job.

P53 continues a session "if a healthy decoy can reproduce it", and P38 lets a decoy answer only if it was verified against every delivered byte.
No healthy decoy prints the giveaway, so continuing would break P38. Four cheap decoys and a full machine are tried first.

The notice's position varies in a real bash. P54 says that a session closes if its slot is lost after a command that is not deterministic, as a background job is.

**Test.** `TestFailoverClosesASessionThatNoDecoyReproduces`.
