# journal-50: valid actions fail or do nothing

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-50.

An added SSH key with an option is refused, and a stopped cron is still listed.

No fix has been attempted. `test/knownissues/journal/50_valid_actions_fail.py` is expected to fail.
