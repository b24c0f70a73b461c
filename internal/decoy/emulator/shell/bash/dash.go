package bash

import (
	"path"
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/text"
)

// Debian's sh is dash. It is emulated only where it behaves as bash does, which
// excludes every diagnostic, pattern and variable that bash adds.

var (
	dashBuiltins = []string{":", "[", "break", "cd", "continue", "echo", "exit", "false", "pwd", "test", "true"}
	// shellObservers show the shell's forks or the order of its variables, or start a shell that does.
	shellObservers = []string{"bash", "env", "pgrep", "printenv", "ps", "w"}
	dashVariables  = []string{"?", "$", "HOME", "LOGNAME", "PATH", "PWD", "SHELL", "USER"}
)

// checkDashCommand refuses arguments if dash may treat them differently.
func (s *interpreter) checkDashCommand(arguments []text.Text) {
	name, line := arguments[0].Data, text.Join(arguments, " ").Data
	if s.findBuiltin(name) == nil {
		s.RequireSupport(!slices.Contains(shellObservers, path.Base(name)))
		return
	}
	s.RequireSupport(slices.Contains(dashBuiltins, name) && !strings.Contains(line, `\`) && !strings.Contains(line, "=="))
	s.RequireSupport(!strings.HasPrefix(strings.Replace(line, "echo -n ", "echo ", 1), "echo -"))
}
