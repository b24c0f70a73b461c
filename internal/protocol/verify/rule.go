package verify

import (
	"iter"
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/base/memo"
)

// rule is a compiled ruleDeclaration.
type rule struct {
	keywords                         []string
	command, except, exceptVariables *regexp.Regexp
	valueName                        string
	// valueType is set if the whole value is one field.
	valueType      *fieldType
	patterns       []*pattern
	unorderedRows  *regexp.Regexp
	unorderedLines bool
	autoWidth      bool
	rightAligned   bool
	transient      bool
	storesStdin    bool
	// storedTypes gives the identifier type under which a clock value is mapped.
	storedTypes map[*fieldType]*fieldType
	// hasIdentifier is true if a field of the rule is an identifier.
	hasIdentifier bool
}

func (r *rule) isUnconditional() bool {
	return len(r.keywords) == 0 && r.command == nil && r.except == nil
}

func (r *rule) matchesCommand(command, lowercaseCommand string) bool {
	hasKeyword := len(r.keywords) == 0 || slices.ContainsFunc(r.keywords, func(keyword string) bool {
		return containsKeyword(lowercaseCommand, keyword)
	})
	return hasKeyword && (r.command == nil || r.command.MatchString(command)) && (r.except == nil || !r.except.MatchString(command))
}

// containsKeyword reports whether keyword occurs in text other than as part of
// a longer word.
func containsKeyword(text, keyword string) bool {
	splitsWord := func(index int) bool {
		return index > 0 && index < len(text) && isAlphanumeric(text[index-1]) && isAlphanumeric(text[index])
	}
	for offset := 0; ; offset++ {
		index := strings.Index(text[offset:], keyword)
		if index < 0 {
			return false
		}
		if offset += index; !splitsWord(offset) && !splitsWord(offset+len(keyword)) {
			return true
		}
	}
}

// protocolRules holds the rules of one protocol.
type protocolRules struct {
	unconditional, conditional ruleSet
	// selections has the rules of a command in a session without assignments. It is nil without conditional rules.
	selections *memo.Table[ruleSet]
}

// ruleSet holds the rules that apply to a command.
type ruleSet []*rule

// selectRules returns the rules for the first maxLineSize bytes of command.
func (v *Verifier) selectRules(command string) ruleSet {
	selected := slices.Clip(v.rules.unconditional)
	if command == "" || len(v.rules.conditional)+len(v.carriers) == 0 {
		return selected
	}
	if len(command) > maxLineSize {
		// The suffix keeps a pattern that is anchored at the end from matching.
		command = command[:maxLineSize] + "\n;\n"
	}
	selectConditional := func(command string) ruleSet {
		return slices.Clip(v.appendMatchingRules(selected, v.rules.conditional, command))
	}
	if len(v.assignments) == 0 && v.rules.selections != nil {
		selected = v.rules.selections.Get(command, selectConditional)
	} else {
		selected = selectConditional(command)
	}
	return v.appendMatchingRules(selected, v.carriers, command)
}

func (v *Verifier) appendMatchingRules(selected, candidates ruleSet, command string) ruleSet {
	if len(candidates) == 0 {
		return selected
	}
	lowercaseCommand := strings.ToLower(command)
	for _, candidate := range candidates {
		if candidate.matchesCommand(v.omitExceptedVariables(candidate, command), lowercaseCommand) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

func (s ruleSet) declaresIdentifier(valueName string) bool {
	return slices.ContainsFunc(s, func(r *rule) bool { return r.hasIdentifier && r.valueName == valueName })
}

func (s ruleSet) hasAutoWidth() bool {
	return slices.ContainsFunc(s, func(r *rule) bool { return r.autoWidth })
}

func (s ruleSet) hasUnorderedLines(valueName string) bool {
	return slices.ContainsFunc(s, func(r *rule) bool { return r.unorderedLines && r.valueName == valueName })
}

// isTransient reports whether a transient rule has a field of valueType.
func (s ruleSet) isTransient(valueType *fieldType) bool {
	return slices.ContainsFunc(s, func(r *rule) bool {
		return r.transient && slices.ContainsFunc(r.patterns, func(p *pattern) bool { return p.hasAnyType([]*fieldType{valueType}) })
	})
}

func (s ruleSet) storesStdin() bool {
	return slices.ContainsFunc(s, func(r *rule) bool { return r.storesStdin })
}

func (s ruleSet) findValueType(valueName string) *fieldType {
	for _, candidate := range s {
		if candidate.valueType != nil && candidate.valueName == valueName {
			return candidate.valueType
		}
	}
	return nil
}

func (s ruleSet) isUnorderedRow(valueName string, line []byte) bool {
	return len(line) <= maxLineSize && slices.ContainsFunc(s, func(r *rule) bool {
		if r.unorderedRows == nil || r.valueName != valueName {
			return false
		}
		start, end := locateContent(line)
		return r.unorderedRows.Match(line[start:end])
	})
}

// findSpans yields the values that patterns with any of roles find in line, in
// the order of their declaration. They can overlap. Only references to
// translatedTypes are searched for.
func (s ruleSet) findSpans(roles patternRole, translatedTypes []*fieldType, valueName string, line []byte) iter.Seq[span] {
	return func(yield func(span) bool) {
		if len(line) > maxLineSize {
			return
		}
		start, end := locateContent(line)
		for _, candidate := range s {
			for _, linePattern := range candidate.patterns {
				if linePattern.role&roles == 0 || candidate.valueName != valueName || linePattern.role != roleField && !linePattern.hasAnyType(translatedTypes) {
					continue
				}
				for _, found := range linePattern.findSpans(line, start, end) {
					found.rightAligned = candidate.rightAligned && !found.reference
					if !yield(found) {
						return
					}
				}
			}
		}
	}
}
