# journal-10: clients that had changed proxy hung instead of being reset

State: fixed

The project had recorded this limit. edeec54 had fixed its known cause without a second reader.

Challenges are now repeated until a flow ends ([history-8](history-8.md)). An independent tester (a model) then ran two loads with two switches, route changes and
partial partitions, and no client hung in 14,156 answered commands. It has not run on separate machines.

**Tests.** `TestFormerOwnerResetsTheSessionsOfALostProxy`, `TestReadingClientsAreResetAfterRecovery`.
