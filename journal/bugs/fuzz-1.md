# fuzz-1: an export of files left a temporary file with keystrokes

State: fixed

Found by `FuzzExtractor`.

**Cause.** After `ssh -t HOST bash`, the first keystrokes opened a file, which the first command dropped without a report. Its destination stayed open.

**Fix.** A shell's terminal opens no file, and every opened file is reported.

**Test.** `TestFilesAreExtractedAtAnySplit`'s case of such a shell, and the fuzzer's input.
