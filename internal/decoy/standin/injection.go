package standin

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"

	"decoysplice/internal/base/distribution"
	"decoysplice/internal/protocol"
)

// InjectFileVersion is the version of the InjectFile format.
const InjectFileVersion = 1

// InjectFile is the YAML file that Options.InjectFile names.
type InjectFile struct {
	Version int         `yaml:"version"`
	Inject  []Injection `yaml:"inject"`
}

// Injection delays or alters the replies to some commands.
type Injection struct {
	Name string        `yaml:"name"`
	Role protocol.Tier `yaml:"role"`
	// Match is a pattern on the command. The empty pattern matches all.
	Match string `yaml:"match,omitempty"`
	// Share is the probability for each matching command. It defaults to 1.
	Share *float64 `yaml:"share,omitempty"`
	// DecoyShare is the share of the role's decoys that apply the injection,
	// rounded down. It defaults to 1.
	DecoyShare *float64                  `yaml:"decoy_share,omitempty"`
	DelayMS    distribution.Distribution `yaml:"delay_ms"`
	// Find is a pattern whose first match in the reply becomes Replace.
	Find    string `yaml:"find,omitempty"`
	Replace string `yaml:"replace,omitempty"`
}

type compiledInjection struct {
	Injection
	match *regexp.Regexp
	find  *regexp.Regexp // nil if the injection only delays
}

// Validate returns an error that names the first invalid key.
func (i Injection) Validate() error {
	_, err := compileInjection(i)
	return err
}

func compileInjection(injection Injection) (*compiledInjection, error) {
	if injection.Role != protocol.Cheap && injection.Role != protocol.Full {
		return nil, fmt.Errorf("inject %q: role is %q, expected cheap or full", injection.Name, injection.Role)
	}
	for key, share := range map[string]*float64{"share": injection.Share, "decoy_share": injection.DecoyShare} {
		if share != nil && (*share < 0 || *share > 1) {
			return nil, fmt.Errorf("inject %q: %s is %v, expected 0 to 1", injection.Name, key, *share)
		}
	}
	compiled := &compiledInjection{Injection: injection}
	var err error
	if compiled.match, err = regexp.Compile("(?m)" + injection.Match); err != nil {
		return nil, fmt.Errorf("inject %q: match: %w", injection.Name, err)
	}
	if injection.Find != "" {
		if compiled.find, err = regexp.Compile("(?m)" + injection.Find); err != nil {
			return nil, fmt.Errorf("inject %q: find: %w", injection.Name, err)
		}
	}
	return compiled, nil
}

// appliesTo reports whether target is one of the injection's decoys. They are
// spread evenly over the indexes, and therefore over the protocols.
func (i *compiledInjection) appliesTo(target Decoy) bool {
	if i.Role != target.Tier || i.DecoyShare == nil {
		return i.Role == target.Tier
	}
	const roundingError = 1e-9 // 0.29 * 100 is below 29 in floating point.
	count := max(target.Count, 1)
	selectedCount := int(math.Floor(*i.DecoyShare*float64(count) + roundingError))
	return (target.Index+1)*selectedCount/count > target.Index*selectedCount/count
}

// replaceFirst replaces the first match of Find in text. Patterns are written
// for LF line ends, so text with CRLF line ends is converted and restored.
func (i *compiledInjection) replaceFirst(text []byte) (result []byte, found bool) {
	lf, crlf := []byte("\n"), []byte("\r\n")
	normalized := bytes.ReplaceAll(text, crlf, lf)
	match := i.find.FindIndex(normalized)
	if match == nil {
		return text, false
	}
	result = slices.Concat(normalized[:match[0]], []byte(i.Replace), normalized[match[1]:])
	if len(normalized) < len(text) {
		result = bytes.ReplaceAll(result, lf, crlf)
	}
	return result, true
}

// relocateFields returns the fields of original at their offsets in data, which
// is original.Data after a replacement. It omits fields that were overwritten.
func relocateFields(original protocol.Message, data []byte) []protocol.Field {
	var fields []protocol.Field
	for _, field := range original.Fields {
		end := field.Offset + field.Length
		if bytes.HasSuffix(data, original.Data[field.Offset:]) {
			field.Offset += len(data) - len(original.Data)
		} else if end > len(data) || !bytes.Equal(data[field.Offset:end], original.Data[field.Offset:end]) {
			continue
		}
		fields = append(fields, field)
	}
	return fields
}
