package bash

import (
	"cmp"
	"hash/fnv"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/protocol/shell"
)

const (
	variableCountLimit = 4096
	// variableSizeLimit is for all names and values of one shell.
	variableSizeLimit = 2 << 20
)

type variable struct {
	value      text.Text
	isExported bool
	// isUnset is true for a name that was exported before any assignment.
	isUnset bool
}

var (
	// internalVariable matches names that bash sets and the emulator does not.
	internalVariable = regexp.MustCompile(`^(_|BASH\w*|COMP_\w+|COLUMNS|DIRSTACK|EPOCH\w+|GROUPS|HIST\w+|(HOST|MACH|OS)TYPE|IFS|LINENO|LINES|MAILCHECK|OPT(ERR|IND)|PIPESTATUS|PPID|PS\d|S?RANDOM|SECONDS|SHELLOPTS)$`)
	// controlVariable matches names that change the behavior of bash or a program.
	controlVariable = regexp.MustCompile(`^(_|BASH\w*|CDPATH|COLUMNS|DIRSTACK|EPOCH\w+|E?UID|(EXEC|GLOB)IGNORE|FUNCNAME|GROUPS|HISTCMD|IFS|IGNOREEOF|LANG\w*|L[CD]_\w+|` +
		`LINENO|PIPESTATUS|POSIXLY_CORRECT|PPID|PROMPT_\w+|PS\d|PS_\w+|S?RANDOM|SECONDS|SHELLOPTS|TERM|TMOUT|\w*BLOCK_SIZE|(TIME|QUOTING)_STYLE)$`)
)

// buildEnvironment returns the variables of a shell that sshd starts in mode.
func buildEnvironment(p *kernel.Process, mode string, client []string) []text.Text {
	recorded, isRecorded := p.Render(profile.PrefixEnvironment + profile.FormatShellKey(p.Account.UID == 0, mode))
	p.EscalateUnless(isRecorded)
	var terminalPath string
	if p.Terminal != nil {
		terminalPath = "/dev/" + p.Terminal.GetName()
	}
	session := append(shell.ListConnectionVariables(p.Binding, terminalPath), "USER="+p.Account.Name, "LOGNAME="+p.Account.Name, "HOME="+p.Account.Home)
	var environment []text.Text
	for _, pair := range slices.Concat(client, strings.Split(recorded.Data, "\n"), session) {
		environment = append(environment, text.New(pair))
	}
	return environment
}

func newInterpreter(p *kernel.Process, environment []text.Text) *interpreter {
	uid := variable{value: text.New(strconv.Itoa(p.Account.UID))}
	s := &interpreter{Process: p, name: p.Arguments[0].Data, shellPID: p.PID}
	const ownVariableCount = 8
	s.shellState = shellState{random: randomSequence{seed: p.PID}, logicalPath: p.Directory.GetPath(), variables: make(map[string]variable, len(environment)+ownVariableCount)}
	s.variables["HOSTNAME"], s.variables["TERM"] = variable{value: text.New(p.Binding.Hostname)}, variable{value: text.New("dumb")}
	s.variables["UID"], s.variables["EUID"] = uid, uid
	for _, pair := range environment {
		if name, _, ok := strings.Cut(pair.Data, "="); ok && name != "_" {
			s.variables[name] = variable{value: pair.SliceFrom(len(name) + 1), isExported: true}
		}
	}
	level, _ := strconv.Atoi(s.variables["SHLVL"].value.Data) // zero if it is unset
	s.variables["SHLVL"] = variable{value: text.New(strconv.Itoa(level + 1)), isExported: true}
	s.inheritDirectories()
	if locale := s.variables["LC_ALL"].value; locale.Data != "" && !p.HasLocale(locale.Data) {
		p.WriteStream(kernel.Stderr, text.Format("%s: warning: setlocale: LC_ALL: cannot change locale (%s)\n", s.name, locale))
	}
	return s
}

// inheritDirectories keeps the environment's PWD and OLDPWD if they are valid.
func (s *interpreter) inheritDirectories() {
	if inherited := s.variables["PWD"].value; path.IsAbs(inherited.Data) {
		if directory, _ := s.Stat(inherited.Data); directory == s.Directory {
			s.RequireSupport(path.Clean(inherited.Data) == inherited.Data)
			s.logicalPath = inherited
		}
	}
	s.variables["PWD"] = variable{value: s.logicalPath, isExported: true}
	if previous, err := s.Stat(s.variables["OLDPWD"].value.Data); err != nil || !previous.IsDirectory() {
		s.variables["OLDPWD"] = variable{isExported: true, isUnset: true}
	}
}

func (s *interpreter) setVariable(name string, value text.Text) {
	s.storeVariable(name, variable{value: value.Clone(), isExported: s.variables[name].isExported})
}

func (s *interpreter) exportVariable(name string) {
	exported, exists := s.variables[name]
	exported.isExported, exported.isUnset = true, exported.isUnset || !exists
	s.storeVariable(name, exported)
}

var plainPrompt = regexp.MustCompile(`^(?:[\w@:>. -]|\\[uhwW]){0,40}(?:#|\\\$) $`)

// canAssign reports whether the emulator reproduces the effects of the variable.
func (s *interpreter) canAssign(name, value string) bool {
	switch name {
	case "LANG", "LC_ALL": // readline would change its encoding
		return !s.hasJobControl && (value == "C" || value == "POSIX")
	case "PS1": // the proxy recognizes a new prompt at once only by readline's marks
		return s.hasJobControl && strings.HasPrefix(s.variables["TERM"].value.Data, "xterm") && plainPrompt.MatchString(value)
	case "HISTFILESIZE":
		return !s.mayTruncateHistoryFile(value)
	}
	return !controlVariable.MatchString(name)
}

// mayTruncateHistoryFile reports whether HISTFILE may have more lines than value, which bash removes when HISTFILESIZE is assigned.
func (s *interpreter) mayTruncateHistoryFile(value string) bool {
	lineCountLimit, err := strconv.ParseInt(strings.TrimSpace(value), 10, 64)
	if err != nil || lineCountLimit < 0 || s.isDash {
		return false
	}
	filePath := s.variables["HOME"].value.Data + "/.history" // readline's default
	if stored, exists := s.variables["HISTFILE"]; exists && !stored.isUnset {
		filePath = stored.value.Data
	} else if s.isInteractive && !slices.Contains(s.unsetHistoryVariables, "HISTFILE") {
		filePath = s.Account.Home + "/.bash_history"
	}
	file, err := s.Stat(filePath)
	return err == nil && file.Size > lineCountLimit
}

func (s *interpreter) storeVariable(name string, stored variable) {
	s.RequireSupport(s.canAssign(name, stored.value.Data))
	s.HasHistorySettings = s.HasHistorySettings || s.isInteractive && (name == "HISTSIZE" || name == "HISTCONTROL" || name == "HISTIGNORE")
	size := len(name) + stored.value.EstimateMemory()
	for otherName, other := range s.variables {
		size += len(otherName) + other.value.EstimateMemory()
	}
	if !s.SpendBudget(size) || size > variableSizeLimit || len(s.variables) >= variableCountLimit || !s.HasMemory(size-s.VariableSize) {
		s.MarkUnsupported()
		return
	}
	s.variables[strings.Clone(name)], s.VariableSize = stored, size
	if s.SurvivesRefusal() {
		s.ReportStoredValue(stored.value)
	}
}

func (s *interpreter) listExportedNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.variables)), func(name string) bool { return !s.variables[name].isExported })
}

// listEnvironment returns the exported variables in the order of bash's hash table.
func (s *interpreter) listEnvironment(programPath text.Text) []text.Text {
	computeBucket := func(name string) uint32 {
		const bucketCount = 1024
		hash := fnv.New32()
		hash.Write([]byte(name))
		return hash.Sum32() % bucketCount
	}
	type entry struct {
		bucket uint32
		pair   text.Text
	}
	entries := make([]entry, 0, len(s.variables))
	for name, stored := range s.variables {
		if stored.isExported && !stored.isUnset && s.SpendBudget(len(name)+stored.value.EstimateMemory()) {
			entries = append(entries, entry{computeBucket(name), text.Join([]text.Text{text.New(name), stored.value}, "=")})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.bucket, b.bucket), strings.Compare(a.pair.Data, b.pair.Data))
	})
	environment := make([]text.Text, 0, len(entries)+1)
	size := s.VariableSize // a nested shell keeps these variables alive
	for _, exported := range entries {
		environment, size = append(environment, exported.pair), size+2*exported.pair.EstimateMemory()
	}
	s.ReserveMemory(size)
	return append(environment, text.Format("_=%s", programPath))
}
