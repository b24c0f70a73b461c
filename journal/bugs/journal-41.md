# journal-41: a SACK block acknowledges bytes that are not logged

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-41.

The gate holds only cumulative ACKs. No reply depends on such bytes, and the sender keeps them. A fix must log out-of-order segments, since a server without SACK would be a giveaway.

No fix has been attempted. `test/knownissues/journal/41_sack_precedes_log.py` is expected to fail.
