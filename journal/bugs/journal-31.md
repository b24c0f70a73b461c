# journal-31: an uploaded script misses an earlier temporary directory

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-31.

On an operator's machine, `mktemp` gives another name, and file contents are not translated.

No fix has been attempted. `test/knownissues/journal/31_script_misses_temporary_directory.py` is expected to fail.
