package bash

import (
	"slices"
	"strings"
	"syscall"

	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

var otherBuiltins = strings.Fields(`alias bg bind builtin caller compgen complete compopt declare dirs disown enable eval exec
	export fc fg getopts hash help jobs let local mapfile popd pushd read readarray readonly return set shift shopt suspend
	times trap typeset ulimit umask unalias wait`)

// findBuiltin returns nil if name is not a builtin.
func (s *interpreter) findBuiltin(name string) func(arguments []text.Text) int {
	bindName := func(run func(string, []text.Text) int) func([]text.Text) int {
		return func(arguments []text.Text) int { return run(name, arguments) }
	}
	switch name {
	case ".", "source":
		return s.readAssignments
	case "break", "continue":
		return bindName(s.runLoopJump)
	case "cd":
		return s.runCd
	case "command", "type":
		return bindName(s.runLookup)
	case "echo":
		return s.runEcho
	case "exit", "logout":
		return bindName(s.runExit)
	case "false", "true", ":":
		return func([]text.Text) int { return convertToStatus(name != "false") }
	case "history":
		return s.runHistory
	case "kill":
		return s.runKill
	case "printf":
		return s.runPrintf
	case "pwd":
		return s.runPwd
	case "test", "[":
		return bindName(s.runTest)
	case "unset":
		return s.runUnset
	}
	if slices.Contains(otherBuiltins, name) {
		return bindName(s.runRecordedBuiltin)
	}
	return nil
}

func (s *interpreter) runLoopJump(name string, arguments []text.Text) int {
	s.RequireSupport(len(arguments) == 0 && s.loopDepth > 0)
	s.loopJump = name
	return 0
}

// runHistory is exact only for a shell that keeps no history.
func (s *interpreter) runHistory(arguments []text.Text) int {
	s.RequireSupport(!s.isInteractive && slices.Contains([]string{"", "-c"}, text.Join(arguments, " ").Data))
	return 0
}

func (s *interpreter) runExit(name string, arguments []text.Text) int {
	s.RequireSupport(len(arguments) <= 1 && (name == "exit" || s.hasJobControl))
	if s.isExiting = true; s.hasJobControl && name == "exit" {
		s.WriteStream(kernel.Stderr, text.New("logout\n"))
	}
	if len(arguments) > 0 {
		return int(s.parseInteger(strings.TrimLeft(arguments[0].Data, "0")))
	}
	return s.status
}

func (s *interpreter) runPwd(arguments []text.Text) int {
	s.RequireSupport(len(arguments) == 0)
	s.PrintFormat("%s\n", s.logicalPath)
	return 0
}

func (s *interpreter) runCd(arguments []text.Text) int {
	if len(arguments) > 1 {
		s.RequireSupport(!strings.HasPrefix(arguments[0].Data, "-"))
		return s.fail(1, "cd: too many arguments")
	}
	target := append(arguments, s.variables["HOME"].value)[0]
	isReturn := target.Data == "-"
	if isReturn {
		if target = s.variables["OLDPWD"].value; target.Data == "" {
			return s.fail(1, "cd: OLDPWD not set")
		}
	}
	// bash has fallbacks for a working directory that was moved or removed.
	current, _ := s.Stat(s.logicalPath.Data)
	s.RequireSupport(!strings.HasPrefix(target.Data, "-") && !strings.HasPrefix(target.Data, "//") && (current == s.Directory || strings.HasPrefix(target.Data, "/")))
	path, directory, err := s.resolveLogicalPath(target)
	if err != nil {
		return s.fail(1, "cd: %s: %s", target, vfs.DescribeError(err))
	}
	s.mayHaveAppendedVariable = s.mayHaveAppendedVariable || s.variables["OLDPWD"].isUnset
	s.setVariable("OLDPWD", s.variables["PWD"].value)
	s.setVariable("PWD", path)
	if s.Directory, s.logicalPath = directory, path; isReturn {
		s.PrintFormat("%s\n", path)
	}
	return 0
}

// resolveLogicalPath treats ".." as removing the component before it.
func (s *interpreter) resolveLogicalPath(target text.Text) (path text.Text, directory *vfs.Node, err error) {
	if target.Len() > vfs.PathSizeLimit {
		s.MarkUnsupported()
		return path, nil, syscall.ENAMETOOLONG
	}
	if path = s.logicalPath; strings.HasPrefix(target.Data, "/") {
		path = text.New("/")
	}
	for _, name := range target.Split("/") {
		switch name.Data {
		case "", ".":
		case "..":
			path = path.Slice(0, max(strings.LastIndexByte(path.Data, '/'), 1))
		default:
			if path = vfs.JoinPath(path, name); !s.SpendBudget(kernel.StepCost) {
				return path, nil, syscall.ENAMETOOLONG
			}
			if _, err := s.Stat(path.Data + "/"); err != nil {
				return path, nil, err
			}
		}
	}
	directory, err = s.Stat(path.Data + "/.")
	return path, directory, err
}

func (s *interpreter) runUnset(arguments []text.Text) int {
	for _, name := range arguments {
		s.RequireSupport(syntax.ValidName(name.Data) && !controlVariable.MatchString(name.Data) && name.Data != "HOME")
		delete(s.variables, name.Data)
		if slices.Contains([]string{"HISTFILE", "HISTFILESIZE", "HISTSIZE"}, name.Data) && !slices.Contains(s.unsetHistoryVariables, name.Data) {
			s.unsetHistoryVariables = append(slices.Clip(s.unsetHistoryVariables), name.Data)
		}
	}
	return 0
}

// runDeclaration runs export, which expands all arguments before it assigns any.
func (s *interpreter) runDeclaration(clause *syntax.DeclClause) {
	s.RequireSupport(clause.Variant.Value == "export")
	var arguments []text.Text
	for _, argument := range clause.Args {
		switch {
		case argument.Name == nil:
			arguments = append(arguments, s.expandWords([]*syntax.Word{argument.Value})...)
		case argument.Naked:
			arguments = append(arguments, text.New(argument.Name.Value))
		default:
			arguments = append(arguments, text.Format("%s=%s", argument.Name.Value, s.expandAssignment(argument)))
		}
	}
	if s.status = 0; len(arguments) == 0 {
		s.printExports()
	}
	for _, argument := range arguments {
		name, _, hasValue := strings.Cut(argument.Data, "=")
		if !syntax.ValidName(name) {
			s.RequireSupport(!strings.HasPrefix(name, "-") && !strings.HasSuffix(name, "+"))
			s.status = s.fail(1, "export: `%s': not a valid identifier", argument)
			continue
		}
		if hasValue {
			s.setVariable(name, argument.SliceFrom(len(name)+1))
		}
		s.exportVariable(name)
		s.mayHaveAppendedVariable = false
	}
}

func (s *interpreter) printExports() {
	for _, name := range s.listExportedNames() {
		value := s.variables[name].value
		s.RequireSupport(text.IsPrintable(value.Data))
		for _, special := range []string{`\`, `"`, "$", "`"} {
			value = value.ReplaceAll(special, `\`+special)
		}
		if s.variables[name].isUnset {
			s.PrintFormat("declare -x %s\n", name)
		} else {
			s.PrintFormat("declare -x %s=\"%s\"\n", name, value)
		}
	}
}
