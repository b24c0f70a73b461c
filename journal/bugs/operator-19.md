# operator-19: `password: !QAZ2wsx` becomes the empty password

State: fixed

Found by an independent tester (a model), as operator-19.

`config check` passed, and root logged in without a password.

- **Cause:** YAML reads the text as a tag on an empty value. `&amp1`, `#x` and `null` are empty too.
- **Fix:** every YAML file is refused for a custom tag, an anchor without a value, or an octal key such as the port `022`. An account's empty password must be quoted.
- **Cost:** such files must be corrected before an upgrade.
- **Tests:** `TestDecodeReportsFileLineAndCause`, `TestParseNamesTheMistake`.
