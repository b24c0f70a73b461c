package rules

import (
	"cmp"
	_ "embed"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"go.yaml.in/yaml/v4"

	"decoysplice/internal/base/yamlfile"
	"decoysplice/internal/cluster/rules/prefilter"
)

// DefaultFile is the shipped rules file.
//
//go:embed default.yaml
var DefaultFile []byte

const (
	formatVersion      = 1
	defaultVoteTimeout = 120 * time.Millisecond
	maximumTimeout     = time.Minute
	// DefaultHoldTimeout is how long a trigger waits for the full machine.
	DefaultHoldTimeout = 250 * time.Millisecond
)

// file is the YAML form of a Set.
type file struct {
	Version             int               `yaml:"version"`
	Escalate            map[string][]rule `yaml:"escalate"`
	Risky               map[string][]rule `yaml:"risky"`
	Giveaway            []rule            `yaml:"giveaway"`
	EscalateUnsupported bool              `yaml:"escalate_unsupported"`
	VoteDeadline        milliseconds      `yaml:"vote_deadline_ms"`
	HoldTimeout         milliseconds      `yaml:"hold_timeout_ms"`
}

// Parse compiles the rules file data. Its errors name the file as name.
func Parse(name string, data []byte) (*Set, error) {
	parsed := file{
		EscalateUnsupported: true,
		VoteDeadline:        milliseconds(defaultVoteTimeout),
		HoldTimeout:         milliseconds(DefaultHoldTimeout),
	}
	if err := yamlfile.Decode(name, data, &parsed); err != nil {
		return nil, err
	}
	if parsed.Version != formatVersion {
		return nil, fmt.Errorf("%s: version is %d, expected %d", name, parsed.Version, formatVersion)
	}
	for _, giveaway := range parsed.Giveaway {
		if giveaway.Except != "" {
			return nil, fmt.Errorf("%s: giveaway rule %q has except, which only escalate and risky rules can have", name, giveaway.Name)
		}
	}
	for _, other := range slices.Concat(append(slices.Collect(maps.Values(parsed.Risky)), parsed.Giveaway)...) {
		if other.Action != ActionEscalate || len(other.Sources)+len(other.ExceptSources)+len(other.Personas) > 0 || other.Rate != nil || other.SourceRate != nil {
			return nil, fmt.Errorf("%s: rule %q has an action, sources, personas or a rate, which only the rules under escalate can have", name, other.Name)
		}
	}
	return &Set{file: parsed}, nil
}

// rule is a pattern alone, or a mapping with a pattern and options.
type rule struct {
	Name          string       `yaml:"name"`
	Pattern       string       `yaml:"pattern"`
	Except        string       `yaml:"except"`
	HoldTimeout   milliseconds `yaml:"hold_timeout_ms"`
	WholeVM       bool         `yaml:"whole_vm"`
	Escalate      bool         `yaml:"escalate"`
	Action        Action       `yaml:"action"`
	Sources       []network    `yaml:"sources"`
	ExceptSources []network    `yaml:"except_sources"`
	Personas      []string     `yaml:"personas"`
	Rate          *sessionRate `yaml:"rate"`
	SourceRate    *sessionRate `yaml:"rate_per_source"`
	expression    *prefilter.Regexp
	// exception is nil if Except is empty.
	exception *regexp.Regexp
}

func (r *rule) UnmarshalYAML(node *yaml.Node) error {
	type plainRule rule
	if node.Kind == yaml.ScalarNode {
		r.Pattern = node.Value
	} else if err := node.Load((*plainRule)(r), yaml.WithKnownFields()); err != nil {
		return err
	}
	if r.Pattern == "" {
		return fmt.Errorf("rule %q has an empty pattern", r.Name)
	}
	if r.Name == "" {
		r.Name = r.Pattern
	}
	if r.Action = cmp.Or(r.Action, ActionEscalate); !slices.Contains([]Action{ActionEscalate, ActionTag, ActionAlert}, r.Action) {
		return fmt.Errorf("rule %q has the action %q, expected escalate, tag or alert", r.Name, r.Action)
	}
	var err error
	if r.expression, err = prefilter.Compile("(?m)" + r.Pattern); err != nil {
		return fmt.Errorf("pattern %q: %w", r.Pattern, err)
	}
	if r.Except == "" {
		return nil
	}
	r.exception, err = regexp.Compile("(?m)" + r.Except)
	if err != nil {
		return fmt.Errorf("except %q: %w", r.Except, err)
	}
	return nil
}

func (r *rule) matchesCommand(command string) bool {
	return r.expression.MatchString(command) && (r.exception == nil || !r.exception.MatchString(command))
}

type milliseconds time.Duration

func (m *milliseconds) UnmarshalYAML(node *yaml.Node) error {
	var count float64
	if err := node.Load(&count); err != nil {
		return err
	}
	if limit := maximumTimeout.Milliseconds(); !(count > 0 && count <= float64(limit)) {
		return fmt.Errorf("timeout of %v ms must be above 0 and at most %d", count, limit)
	}
	*m = milliseconds(count * float64(time.Millisecond))
	return nil
}
