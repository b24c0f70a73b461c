// Package profile parses what a persona has recorded about a machine's shell.
package profile

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
	"decoysplice/internal/decoy/hostmodel"
)

// Keys of Persona.Services["ssh"].
const (
	// KeyTree holds one line in TreeFormat for each file.
	KeyTree = "tree"
	// KeyProcesses holds the output of ProcessCommand.
	KeyProcesses = "processes"
	// KeyTerminalTypes lists the names in the terminfo database, one a line.
	KeyTerminalTypes = "terminal_types"
	// KeyUser is set if the machine logs every session in as this user.
	KeyUser = "fixed_user"
	// KeyCronProcess is a placeholder if the daemons' PIDs are those of package hostmodel.
	KeyCronProcess = "cron_process"
	// KeyModelCPUCount is the machine's number of CPUs. It is set only if the machine
	// shows the values of package hostmodel, which then replace the recorded load and memory use.
	KeyModelCPUCount = "model_cpu_count"
	// KeyUnsupported lists inputs that the emulator does not reproduce, one a line.
	KeyUnsupported = "unsupported"
	// KeySFTPVersion and KeySFTPLimits hold two SFTP replies in hexadecimal.
	KeySFTPVersion = "sftp_version"
	KeySFTPLimits  = "sftp_limits"
	// PrefixFile precedes a path; the value is the file's contents.
	PrefixFile = "file "
	// PrefixBinaryFile is like PrefixFile, with the contents in base64.
	PrefixBinaryFile = "binary_file "
	// PrefixOutput precedes a command; the value is its stdout.
	PrefixOutput = "output "
	// PrefixTerminalOutput is like PrefixOutput, on a terminal that wraps no line.
	PrefixTerminalOutput = "terminal_output "
	// These precede a result of FormatShellKey.
	PrefixEnvironment = "environment "
	PrefixGreeting    = "greeting "
	PrefixPrompt      = "prompt "
	PrefixAliases     = "aliases "
	// SuffixRepeated marks the greeting of a shell that is not its connection's first program.
	SuffixRepeated = " repeated"
)

// The ways to start a shell. The mode of an interactive one is a terminal type.
const (
	ModeExec  = "exec"
	ModeLogin = "login"
	ModeDumb  = "dumb"
	ModeXterm = "xterm"
	ModeColor = "xterm-256color"
)

// FormatShellKey names the start-up state of a shell, which differs for root.
func FormatShellKey(isRoot bool, mode string) string {
	if isRoot {
		return "root " + mode
	}
	return "user " + mode
}

// Profile is immutable, and shared by all sessions of a persona.
type Profile struct {
	Root     *vfs.Node
	Accounts []Account
	Groups   []Group
	Daemons  []Daemon
	mounts   []Mount
	// SessionDaemons holds the sshd processes that were started for the probing connection.
	SessionDaemons []Daemon
	// HostnameFiles lists the paths of the files that contain the host name.
	HostnameFiles []string
	// IdleRatio is the second number of /proc/uptime divided by the first.
	IdleRatio float64
	// Load and Memory are the machine's own, as recorded.
	Load   hostmodel.Load
	Memory hostmodel.Memory
	// ModelCPUCount is the value of KeyModelCPUCount, or 0.
	ModelCPUCount int

	values      map[string]text.Text
	unsupported map[string]bool
	binaryFiles map[string]string
}

// Parse reads the values of Persona.Services["ssh"].
func Parse(values map[string]string) (*Profile, error) {
	values = upgradeValues(values)
	p := &Profile{values: map[string]text.Text{}, unsupported: map[string]bool{}, binaryFiles: map[string]string{}}
	for key, value := range values {
		if strings.HasPrefix(key, PrefixBinaryFile) {
			content, err := base64.StdEncoding.DecodeString(value)
			if err != nil {
				return nil, fmt.Errorf("services.ssh[%q]: %w", key, err)
			}
			p.binaryFiles[strings.TrimPrefix(key, PrefixBinaryFile)] = string(content)
		} else if key != KeyTree {
			p.values[key] = parseTemplate(value)
		}
		if path, isFile := strings.CutPrefix(key, PrefixFile); isFile && strings.Contains(value, HostnamePlaceholder) {
			p.HostnameFiles = append(p.HostnameFiles, path)
		}
	}
	for _, input := range p.ListLines(KeyUnsupported) {
		p.unsupported[input] = true
	}
	if err := errors.Join(p.parseTree(values[KeyTree]), p.parseAccounts(), p.parseDaemons(), p.parseMounts(), p.parseUsage()); err != nil {
		return nil, err
	}
	return p, nil
}

// ReadFile returns the recorded contents of the file at path, for identity.
func (p *Profile) ReadFile(path string, identity Identity) (content text.Text, ok bool) {
	if data, isBinary := p.binaryFiles[path]; isBinary {
		return text.New(data), true
	}
	return p.Render(PrefixFile+path, identity)
}

// GetString returns the value of key without its final newline.
func (p *Profile) GetString(key string) string { return strings.TrimSuffix(p.values[key].Data, "\n") }

// ListLines returns the non-empty lines of the value of key.
func (p *Profile) ListLines(key string) []string {
	return strings.FieldsFunc(p.values[key].Data, func(character rune) bool { return character == '\n' })
}

// IsUnsupported reports whether the emulator failed the check of input.
func (p *Profile) IsUnsupported(input string) bool { return p.unsupported[input] }

// row reads the columns of one recorded line and keeps the first error.
type row struct {
	columns []string
	err     error
}

func (r *row) readString() string {
	if len(r.columns) == 0 {
		r.err = errors.New("too few columns")
		return ""
	}
	column := r.columns[0]
	r.columns = r.columns[1:]
	return column
}

func (r *row) readNumber(base int) int64 {
	number, err := strconv.ParseInt(r.readString(), base, 64)
	if r.err == nil {
		r.err = err
	}
	return number
}

func (r *row) readInt() int { return int(r.readNumber(10)) }

// parseRows calls parse for each line. An empty separator splits at white space.
func parseRows(key string, lines []string, separator string, parse func(*row)) error {
	for _, line := range lines {
		r := row{columns: strings.Fields(line)}
		if separator != "" {
			r.columns = strings.Split(line, separator)
		}
		if parse(&r); r.err != nil {
			return fmt.Errorf("services.ssh[%q]: line %q: %w", key, line, r.err)
		}
	}
	return nil
}
