package workload

import (
	"cmp"
	"regexp"
	"strings"

	"decoysplice/internal/base/distribution"
)

// The values of Step.Login.
const (
	LoginValid   = "valid"
	LoginInvalid = "invalid"
)

// FirstConnection is the Step.Connection that opens when a session starts.
const FirstConnection = ""

// The built-in variables.
const (
	VariableSessionID    = "session_id"
	VariableIndex        = "index"
	VariableUploadSHA256 = "upload_sha256"
)

// Step is one action of a script. Exactly one field from Exec to Repeat is set.
type Step struct {
	Exec    string                     `yaml:"exec"`
	Shell   string                     `yaml:"shell"`
	Script  string                     `yaml:"script"`
	Send    string                     `yaml:"send"`
	Query   string                     `yaml:"query"`
	PDU     string                     `yaml:"pdu"`
	Login   string                     `yaml:"login"`
	Upload  *Transfer                  `yaml:"upload"`
	Data    *Transfer                  `yaml:"data"`
	Forward *Forward                   `yaml:"forward"`
	Close   bool                       `yaml:"close"`
	WaitMS  *distribution.Distribution `yaml:"wait_ms"`
	Repeat  *distribution.Distribution `yaml:"repeat"`

	Steps    []*Step                    `yaml:"steps"`
	KeyMS    *distribution.Distribution `yaml:"key_ms"`
	ThinkMS  *distribution.Distribution `yaml:"think_ms"`
	Expect   string                     `yaml:"expect"`
	Escalate bool                       `yaml:"escalate"`
	Risky    bool                       `yaml:"risky"`
	// ReadsState makes a failure of Expect a promise violation.
	ReadsState bool `yaml:"reads_state"`
	// Connection names the connection of the step, which opens it if necessary.
	Connection string `yaml:"connection"`

	// Index is the step's position in Script.FlatSteps.
	Index int `yaml:"-"`
}

// Transfer is the argument of an upload or data step.
type Transfer struct {
	Path  string                    `yaml:"path"`
	Bytes distribution.Distribution `yaml:"bytes"`
}

// Forward is the argument of a forward step. Both values are templates.
type Forward struct {
	// To is HOST:PORT.
	To   string `yaml:"to"`
	Send string `yaml:"send"`
}

// GetCommand returns the template of the step's command, or "" if the step is
// not a command.
func (s *Step) GetCommand() string {
	return cmp.Or(s.Exec, s.Shell, strings.TrimRight(s.Script, "\n"), s.Send, s.Query, strings.ReplaceAll(s.PDU, " ", ""))
}

var variablePattern = regexp.MustCompile(`\{\{\w+\}\}`)

// ExpandVariables replaces each {{name}} in template with lookup(name).
func ExpandVariables(template string, lookup func(name string) string) string {
	return variablePattern.ReplaceAllStringFunc(template, func(reference string) string {
		return lookup(strings.Trim(reference, "{}"))
	})
}

// CompilePattern compiles a pattern of the format: RE2 in multi-line mode.
func CompilePattern(pattern string) (*regexp.Regexp, error) {
	return regexp.Compile("(?m)" + pattern)
}

// Patterns is a list of alternatives.
type Patterns []*regexp.Regexp

// CompilePatterns compiles each of sources with CompilePattern.
func CompilePatterns(sources []string) (Patterns, error) {
	patterns := make(Patterns, len(sources))
	for index, source := range sources {
		var err error
		if patterns[index], err = CompilePattern(source); err != nil {
			return nil, err
		}
	}
	return patterns, nil
}

// FindMatches returns all matches of all patterns in text.
func (p Patterns) FindMatches(text string) []string {
	var matches []string
	for _, pattern := range p {
		matches = append(matches, pattern.FindAllString(text, -1)...)
	}
	return matches
}
