# scp-directories: the names of `scp -r` uploads lacked their directories

State: fixed

An independent reader (a model) suspected it from the source. `/tmp/kit/b` was listed as `/tmp/b`.

**Cause.** The decoder of the legacy protocol ignored its `D` and `E` lines.

**Fix.** It follows them, for up to 64 levels.

**Test.** `TestFilesAreExtractedAtAnySplit`.
