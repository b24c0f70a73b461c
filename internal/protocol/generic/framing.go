// Package generic adapts protocols that have no adapter of their own. An
// operator describes the frames of each direction in configuration; a protocol
// with no description is relayed as raw bytes.
package generic

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
)

// Framing describes a protocol in which each request gets one reply.
type Framing struct {
	// Greeting is true if the server sends one reply before any request.
	Greeting bool  `yaml:"greeting,omitempty" json:"greeting,omitempty"`
	Request  Frame `yaml:"request" json:"request"`
	Reply    Frame `yaml:"reply" json:"reply"`
	// ReadOnly matches the command text of requests that change nothing for a later connection.
	ReadOnly string `yaml:"read_only,omitempty" json:"read_only,omitempty"`
}

// FrameType selects how the end of a frame is found.
type FrameType string

const (
	// FrameLine ends at a line feed.
	FrameLine FrameType = "line"
	// FrameLengthPrefix has a binary length field at a fixed offset.
	FrameLengthPrefix FrameType = "length_prefix"
	// FramePrompt ends where a pattern matches. Only replies can have it.
	FramePrompt FrameType = "prompt"
)

// Frame describes the frames of one direction.
type Frame struct {
	Type FrameType `yaml:"type" json:"type"`

	// Continuation matches a line that is followed by another of its frame.
	Continuation string `yaml:"continuation,omitempty" json:"continuation,omitempty"`
	// ByteCount matches a line whose first group is the decimal length of
	// binary data that starts the next line.
	ByteCount string `yaml:"byte_count,omitempty" json:"byte_count,omitempty"`
	// ElementCount matches a line whose first group is the decimal number of
	// nested frames that follow.
	ElementCount string `yaml:"element_count,omitempty" json:"element_count,omitempty"`
	// Telnet relays partial request lines at once, so that option negotiation
	// and remote echo work, and removes Telnet commands from the command text.
	Telnet bool `yaml:"telnet,omitempty" json:"telnet,omitempty"`

	// LengthOffset and LengthSize locate the length field, in bytes.
	LengthOffset int  `yaml:"length_offset,omitempty" json:"length_offset,omitempty"`
	LengthSize   int  `yaml:"length_size,omitempty" json:"length_size,omitempty"`
	LittleEndian bool `yaml:"little_endian,omitempty" json:"little_endian,omitempty"`
	// LengthAdjustment is added to the length field to give the number of bytes
	// that follow the field.
	LengthAdjustment int `yaml:"length_adjustment,omitempty" json:"length_adjustment,omitempty"`

	// Prompt matches the end of a reply, within one line.
	Prompt string `yaml:"prompt,omitempty" json:"prompt,omitempty"`
}

// Validate returns an error that names the first invalid setting.
func (f Framing) Validate() error {
	if f.Request.Type == FramePrompt {
		return errors.New("request: type prompt is valid only for reply")
	}
	if err := f.Request.validate(); err != nil {
		return fmt.Errorf("request: %w", err)
	}
	if err := f.Reply.validate(); err != nil {
		return fmt.Errorf("reply: %w", err)
	}
	if _, err := regexp.Compile(f.ReadOnly); err != nil {
		return fmt.Errorf("read_only: %w", err)
	}
	return nil
}

func hasEndAnchor(pattern *syntax.Regexp) bool {
	return pattern.Op == syntax.OpEndText || pattern.Op == syntax.OpEndLine || slices.ContainsFunc(pattern.Sub, hasEndAnchor)
}

func (f Frame) validate() error {
	const maxLengthOffset = 1024
	switch f.Type {
	case FrameLine:
	case FrameLengthPrefix:
		if !slices.Contains([]int{1, 2, 3, 4}, f.LengthSize) {
			return fmt.Errorf("length_size %d is not between 1 and 4", f.LengthSize)
		}
		if f.LengthOffset < 0 || f.LengthOffset > maxLengthOffset {
			return fmt.Errorf("length_offset %d is not between 0 and %d", f.LengthOffset, maxLengthOffset)
		}
	case FramePrompt:
		if f.Prompt == "" {
			return errors.New("type prompt needs a prompt pattern")
		}
		if parsed, err := syntax.Parse(f.Prompt, syntax.Perl); err == nil && hasEndAnchor(parsed) {
			return fmt.Errorf("prompt %q has an end anchor, whose match would depend on read sizes", f.Prompt)
		}
	default:
		return fmt.Errorf("type %q is not line, length_prefix or prompt", f.Type)
	}
	for _, setting := range []struct {
		key, pattern string
		groupCount   int
	}{
		{"continuation", f.Continuation, 0},
		{"byte_count", f.ByteCount, 1},
		{"element_count", f.ElementCount, 1},
		{"prompt", f.Prompt, 0},
	} {
		pattern, err := regexp.Compile(setting.pattern)
		if err != nil {
			return fmt.Errorf("%s: %w", setting.key, err)
		}
		if setting.pattern != "" && pattern.NumSubexp() < setting.groupCount {
			return fmt.Errorf("%s: pattern %q has no group", setting.key, setting.pattern)
		}
	}
	return nil
}
