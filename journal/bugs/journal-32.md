# journal-32: a substring shows the machine's own name

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-32.

Translation replaces only whole values. The tester's case is fixed with [journal-31](journal-31.md): the value now comes from the machine.

**Open.** A value is still translated if no machine is free when it is first shown, if `escalate_unsupported` is off, or if a third-party cheap decoy
shows it. So is a SQL connection's id on an operator's server, which the greeting has shown. No translation can cover a hash or a substring.
Refusing the command, or every later handoff, would fail sessions that work today.

| Option | Assessment |
|---|---|
| Translate the value in every form | Impossible: a hash, a substring or an archive of it cannot be recognized |
| Refuse the command, or each later handoff | It fails sessions that work today |
| Give your machine the emulator's PID or connection id | Impossible with a login alone. `ns_last_pid` needs root there, and a used PID cannot be taken |
| Give it the emulator's `mktemp` name | Possible, and laborious. A replay would have to replace the program inside any compound command or script, by a shell function or a directory in `PATH`, and remove that before the handoff. Either shows in `type`, `env` or the history of a job that is still running. Not built |
| The same for a third-party decoy | Impossible: it does not report which values it drew |

**Test.** `TestKnownIssueOfASubstringThatShowsTheNameOfAnExternalMachine` is expected to fail.

**Second reader** (a model, by reading). Agreed for a third-party decoy, a connection id and a PID. Left to try for `mktemp`, the tested case: the delta has the name that the attacker saw, so a substitute could create that name on the machine instead of drawing another.

**Review of the options** (another model, by reading). A fix is laborious for `mktemp`, and for a free PID where the login is root's. It is impossible for a third-party decoy, a connection id and a PID that is in use.

**Why it stays.** It is unfinished for `mktemp`, and impossible for the rest. Renaming the file after the replay is no shortcut: the shell's variables,
and files that were written from them, already have the machine's name.
