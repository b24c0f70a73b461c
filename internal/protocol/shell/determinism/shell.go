// Package determinism recognizes the shell inputs whose effect on a full machine a
// replay restores. It is a list of what is known: any other input may leave state
// that no reply shows, such as a background job or a stored clock value.
package determinism

import (
	"bytes"
	"regexp"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// lineSizeLimit bounds the parser's recursion, which has no limit of its own.
const lineSizeLimit = 8192

var (
	// volatilePath matches a reference to the kernel's files. stablePathRemover removes those that are equal on every machine.
	volatilePath      = regexp.MustCompile(`\b(proc|sys|dev)\b|[*?[{].*/`)
	stablePathRemover = strings.NewReplacer("/dev/null", "", "/proc/sys/kernel/random/uuid", "", "/proc/cpuinfo", "", "/proc/version", "")
	// volatileVariable matches the variables that bash itself changes.
	volatileVariable = regexp.MustCompile(`^(S?RANDOM|SECONDS|EPOCH\w+|BASHPID|PPID|[$!_])$`)
	// hookVariable matches the variables that make later commands run other code.
	hookVariable = regexp.MustCompile(`^(PATH|PROMPT_COMMAND|PS\d|BASH_\w+|ENV|LD_\w+)$`)
	// systemSearchPath matches the assignments to PATH that do not.
	systemSearchPath = regexp.MustCompile(`^PATH="?((\$PATH|(/usr(/local)?)?/s?bin)\b:?)+\b"?$`)
	// hookPath matches the files that make later commands run other code.
	hookPath = regexp.MustCompile(`bashrc|profile|ld\.so|\b(s?bin|lib\w*)\b`)
)

// IsDeterministic implements protocol.Descriptor.IsDeterministic.
func IsDeterministic(input protocol.Message) bool {
	switch {
	case input.Kind == shell.KindSignal:
		return false
	case input.Kind == shell.KindSFTP:
		return !hookPath.MatchString(input.Command) && !strings.HasPrefix(input.Command, "sftp symlink")
	case input.Has(protocol.Submit):
		return deterministicLines.Get(input.Command, isDeterministicLine)
	case input.Has(protocol.Interactive): // interrupts, completion and history
		return !bytes.ContainsFunc(input.Data, func(key rune) bool { return key < ' ' && key != '\b' })
	default:
		return true
	}
}

// lineEffects describes one command line.
type lineEffects struct {
	line                                       string
	isUnknown, isVolatile, namesHook, isWriter bool
	// writesFile excludes the writers that change only their own shell.
	writesFile bool
	// isUnbounded is set by a loop, a background job or a write between two sleeps, whose progress no reply shows.
	isUnbounded bool
	// hasSlept and writesLate are set by a sleep, and by a write after it.
	hasSlept, writesLate bool
	// hasUnknownSource is set if the line may read a volatile value that it does not name.
	hasUnknownSource bool
}

// isDeterministicLine accepts a line of known programs that does not both read
// a volatile value and change state.
func isDeterministicLine(line string) bool {
	file := parseLine(line)
	if file == nil {
		return false
	}
	effects := inspectSyntax(line, file)
	return !effects.isUnknown && !effects.isUnbounded && (!effects.isWriter || !effects.isVolatile && !effects.hasUnknownSource && !effects.namesHook)
}

// parseLine returns nil for a line that is malformed or exceeds lineSizeLimit.
func parseLine(line string) *syntax.File {
	if len(line) > lineSizeLimit {
		return nil
	}
	file, err := syntax.NewParser().Parse(strings.NewReader(line), "")
	if err != nil {
		return nil
	}
	return file
}

func inspectSyntax(line string, node syntax.Node) lineEffects {
	effects := lineEffects{line: line}
	syntax.Walk(node, effects.inspectNode)
	return effects
}

func (e *lineEffects) addFileWrite(isWrite bool) {
	if isWrite {
		e.isWriter, e.writesFile, e.writesLate = true, true, e.hasSlept
	}
}

func (e *lineEffects) getSource(first, last syntax.Node) string {
	return e.line[first.Pos().Offset():min(int(last.End().Offset()), len(e.line))]
}

var quoteRemover = strings.NewReplacer(`"`, "", `'`, "", `\`, "")

func (e *lineEffects) inspectNode(node syntax.Node) bool {
	switch node := node.(type) {
	case nil, *syntax.File, *syntax.BinaryCmd, *syntax.Subshell, *syntax.Block, *syntax.IfClause, *syntax.CmdSubst, *syntax.Lit,
		*syntax.SglQuoted, *syntax.DblQuoted, *syntax.ArithmExp, *syntax.ParenArithm, *syntax.DeclClause,
		*syntax.CaseClause, *syntax.CaseItem, *syntax.TestClause, *syntax.BinaryTest, *syntax.UnaryTest, *syntax.ParenTest:
	case *syntax.BinaryArithm:
		e.isWriter = e.isWriter || strings.HasSuffix(node.Op.String(), "=")
	case *syntax.Stmt:
		e.isUnbounded = e.isUnbounded || node.Background || node.Coprocess
	case *syntax.ForClause, *syntax.WhileClause, *syntax.CStyleLoop:
		e.isUnbounded = true
	case *syntax.WordIter:
		e.isUnknown = e.isUnknown || hookVariable.MatchString(node.Name.Value)
	case *syntax.UnaryArithm:
		e.isWriter = true
	case *syntax.Redirect:
		target := node.Word.Lit()
		isDuplicate := node.Op == syntax.DplOut && (target == "1" || target == "2" || target == "-")
		e.hasUnknownSource = e.hasUnknownSource || node.Op == syntax.RdrIn && hasExpansion(node.Word.Parts)
		e.addFileWrite(node.Op != syntax.RdrIn && node.Op != syntax.WordHdoc && target != "/dev/null" && !isDuplicate)
	case *syntax.Assign:
		e.isWriter = true
		e.isUnknown = e.isUnknown || node.Name == nil || hookVariable.MatchString(node.Name.Value) && !systemSearchPath.MatchString(e.getSource(node, node))
	case *syntax.ParamExp:
		e.isWriter = e.isWriter || node.Exp != nil
		e.isVolatile = e.isVolatile || node.Excl || node.Param == nil || volatileVariable.MatchString(node.Param.Value)
	case *syntax.Word:
		word := quoteRemover.Replace(e.getSource(node, node))
		e.isVolatile = e.isVolatile || volatileVariable.MatchString(word)
		word = stablePathRemover.Replace(word)
		e.isVolatile, e.namesHook = e.isVolatile || volatilePath.MatchString(word), e.namesHook || hookPath.MatchString(word)
	case *syntax.CallExpr:
		e.inspectProgram(node.Args)
	default:
		e.isUnknown = true
	}
	return true
}
