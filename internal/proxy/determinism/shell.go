package determinism

import (
	"bytes"
	"path"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// lineSizeLimit bounds the parser's recursion, which has no limit of its own.
const lineSizeLimit = 8192

var (
	// pureReaders change nothing, and print what their arguments and input determine.
	pureReaders = strings.Fields(`: [ base64 basename cat cut dirname echo exit false grep head id md5sum nproc pwd
		seq sha1sum sha256sum sleep tail test tr true uname wc which whoami factor`)
	// volatileReaders change nothing, and print clocks, gauges or process tables.
	volatileReaders = strings.Fields("df du free last ls lscpu netstat ps ss stat uptime w who")
	// writers make the changes that their arguments and input determine.
	writers = strings.Fields("cd chmod chown cp ln mkdir mktemp mv printf rm rmdir tee touch unset")
	// shellWriters are the writers that change only their own shell.
	shellWriters = strings.Fields("cd printf unset")
	// restrictedCommands matches the harmless forms of other programs.
	restrictedCommands = regexp.MustCompile(`^(hostname|env|date( \+\S+)?|crontab -l|awk '\{ ?print[ $0-9,]*\}'|(ba)?sh( -[is])?|scp( -[dprv])* -[ft]( --)? [\w./~-]+)$`)
	// volatilePath matches a reference to the kernel's files. stablePaths are equal on every machine.
	volatilePath = regexp.MustCompile(`\b(proc|sys|dev)\b|[*?[{].*/`)
	stablePaths  = []string{"/dev/null", "/proc/sys/kernel/random/uuid", "/proc/cpuinfo", "/proc/version"}
	// volatileVariable matches the variables that bash itself changes.
	volatileVariable = regexp.MustCompile(`^(S?RANDOM|SECONDS|EPOCH\w+|BASHPID|PPID|[$!_])$`)
	// hookVariable matches the variables that make later commands run other code.
	hookVariable = regexp.MustCompile(`^(PATH|PROMPT_COMMAND|PS\d|BASH_\w+|ENV|LD_\w+)$`)
	// hookPath matches the files that do so.
	hookPath = regexp.MustCompile(`bashrc|profile|ld\.so|\b(s?bin|lib\w*)\b`)
)

func isDeterministicShellInput(input protocol.Message) bool {
	switch {
	case input.Kind == shell.KindSignal:
		return false
	case input.Kind == shell.KindSFTP:
		return !hookPath.MatchString(input.Command)
	case input.Has(protocol.Submit):
		return isDeterministicLine(input.Command)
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
}

// isDeterministicLine accepts a line of known programs that does not both read
// a volatile value and change state.
func isDeterministicLine(line string) bool {
	effects := inspectLine(line)
	return !effects.isUnknown && (!effects.isWriter || !effects.isVolatile && !effects.namesHook)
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

func inspectLine(line string) lineEffects {
	file := parseLine(line)
	if file == nil {
		return lineEffects{isUnknown: true}
	}
	effects := lineEffects{line: line}
	syntax.Walk(file, effects.inspectNode)
	return effects
}

func (e *lineEffects) getSource(first, last syntax.Node) string {
	return e.line[first.Pos().Offset():min(int(last.End().Offset()), len(e.line))]
}

var quoteRemover = strings.NewReplacer(`"`, "", `'`, "", `\`, "")

func (e *lineEffects) inspectNode(node syntax.Node) bool {
	switch node := node.(type) {
	case nil, *syntax.File, *syntax.BinaryCmd, *syntax.Subshell, *syntax.Block, *syntax.IfClause, *syntax.CmdSubst, *syntax.Lit,
		*syntax.SglQuoted, *syntax.DblQuoted, *syntax.ArithmExp, *syntax.ParenArithm, *syntax.DeclClause:
	case *syntax.BinaryArithm:
		e.isWriter = e.isWriter || strings.HasSuffix(node.Op.String(), "=")
	case *syntax.Stmt:
		e.isUnknown = e.isUnknown || node.Background || node.Coprocess
	case *syntax.Redirect:
		target := node.Word.Lit()
		isDuplicate := node.Op == syntax.DplOut && (target == "1" || target == "2")
		e.writesFile = e.writesFile || node.Op != syntax.RdrIn && target != "/dev/null" && !isDuplicate
		e.isWriter = e.isWriter || e.writesFile
	case *syntax.Assign:
		e.isWriter, e.isUnknown = true, e.isUnknown || node.Name == nil || hookVariable.MatchString(node.Name.Value)
	case *syntax.ParamExp:
		e.isWriter = e.isWriter || node.Exp != nil
		e.isVolatile = e.isVolatile || node.Excl || node.Param == nil || volatileVariable.MatchString(node.Param.Value)
	case *syntax.Word:
		word := quoteRemover.Replace(e.getSource(node, node))
		e.isVolatile = e.isVolatile || volatileVariable.MatchString(word)
		if !slices.ContainsFunc(stablePaths, func(stable string) bool { return strings.Contains(word, stable) }) {
			e.isVolatile, e.namesHook = e.isVolatile || volatilePath.MatchString(word), e.namesHook || hookPath.MatchString(word)
		}
	case *syntax.CallExpr:
		e.inspectProgram(node.Args)
	default:
		e.isUnknown = true
	}
	return true
}

func (e *lineEffects) inspectProgram(arguments []*syntax.Word) {
	if len(arguments) == 0 {
		return
	}
	name := arguments[0].Lit()
	if directory := path.Dir(name); directory == "/bin" || directory == "/usr/bin" {
		name = path.Base(name)
	}
	switch {
	case slices.Contains(pureReaders, name):
	case slices.Contains(volatileReaders, name):
		e.isVolatile = true
	case slices.Contains(writers, name):
		e.isWriter, e.writesFile = true, e.writesFile || !slices.Contains(shellWriters, name)
	case restrictedCommands.MatchString(e.getSource(arguments[0], arguments[len(arguments)-1])):
		e.isWriter, e.isVolatile = e.isWriter || name == "scp", e.isVolatile || name == "date"
		e.writesFile = e.writesFile || name == "scp" && !slices.ContainsFunc(arguments[:len(arguments)-1], func(word *syntax.Word) bool { return word.Lit() == "-f" })
		// Only a channel's own shell has its stdin reported as commands.
		e.isUnknown = e.isUnknown || strings.HasSuffix(name, "sh") && !restrictedCommands.MatchString(e.line)
	default:
		e.isUnknown = true
	}
}
