# journal-32: a substring shows the machine's own name

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-32.

Translation replaces only whole values. The SQL and PID cases were not run.

No fix has been attempted. `test/knownissues/journal/32_substring_shows_untranslated_name.py` is expected to fail.
