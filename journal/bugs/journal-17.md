# journal-17: a failover closes a session after a script's volatile output or type-ahead

State: fixed

Found by a model that read the project's journal. The simulator excluded both cases.

**Script.** A full machine gets a script's lines at once, and its output was verified only with the rules of the last line. Without the exclusion,
19 of 120,000 schedules closed. A reply that differs is now compared again with the rules of the script's last 64 KiB, and none closes.

**Type-ahead is no bug.** The position of the echo is a race inside the lost decoy, which no input controls. P38 and P42 forbid a replacement
whose bytes differ, and P53 applies only "if a healthy decoy can reproduce it". Making keys wait for the text before them (handoff-1) left
at least 20 closes in 60,000 schedules.

**Tests.** `TestReplacementIsVerifiedWithAllLinesOfAScript`, `TestSchedules`, `TestFailoverClosesASessionThatNoDecoyReproduces`.
