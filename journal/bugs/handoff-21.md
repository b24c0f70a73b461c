# handoff-21: the body of a refused here-document runs as commands

State: fixed

Found by an independent tester (a model), as handoff-21. `cat > f <<'EOF'` was refused at its first line, and the `rm` in its body ran.

**Cause.** The parser does not call an open here-document with a quoted delimiter incomplete. A body or a compound command over the parser's
limits had the same effect.

**Fix.** The shell reads up to the delimiter without parsing the body. It exits if an unfinished command exceeds the limits and is refused.

**Cost.** None known.

**Test.** `TestLinesOfARefusedCommandNeverRunByThemselves`.
