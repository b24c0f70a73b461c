package bash

import (
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/pattern"
	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

// matchCountLimit bounds the paths that one pattern matches.
const matchCountLimit = 32768

// compileGlob returns a matcher of whole strings.
func (s *interpreter) compileGlob(glob string) func(string) bool {
	const costPerComparison = 8
	expression, err := translateGlob(glob)
	compiled, compileErr := regexp.Compile(expression)
	s.RequireSupport(!s.isDash && err == nil && compileErr == nil && len(glob) < globSizeLimit && text.IsPrintable(glob))
	return func(value string) bool {
		s.RequireSupport(text.IsPrintable(value) || !strings.ContainsAny(glob, "?["))
		return s.SpendBudget(kernel.StepCost/16+costPerComparison*len(glob)*len(value)) && compiled.MatchString(value)
	}
}

const globSizeLimit = 256

func translateGlob(glob string) (expression string, _ error) {
	return pattern.Regexp(glob[:min(len(glob), globSizeLimit)], pattern.EntireString)
}

// expandGlob expands word to a pattern, in which quoted characters are escaped.
func (s *interpreter) expandGlob(word *syntax.Word) string {
	e := expansion{shell: s}
	if word != nil {
		e.expandParts(word)
	}
	return e.formatGlob()
}

// formatGlob returns the current argument as a pattern.
func (e *expansion) formatGlob() string {
	argument := e.current.Build().Data
	var glob strings.Builder
	end := 0
	for _, unquoted := range e.unquotedRanges {
		glob.WriteString(pattern.QuoteMeta(argument[end:unquoted[0]], 0) + argument[unquoted[0]:unquoted[1]])
		end = unquoted[1]
	}
	return glob.String() + pattern.QuoteMeta(argument[end:], 0)
}

// expandPathnames returns the sorted paths that match glob, whose literal form is argument.
func (s *interpreter) expandPathnames(argument text.Text, glob string) []text.Text {
	s.RequirePOSIXLocale("LC_COLLATE")
	if s.RequireSupport(!strings.Contains(glob, "//") && argument.Len() <= vfs.PathSizeLimit); !s.IsAlive() {
		return nil
	}
	paths, names := []text.Text{{}}, argument.Split("/")
	for index, component := range strings.Split(glob, "/") {
		var extended []text.Text
		for _, path := range paths {
			prefix := text.Concat(path, text.New("/"[:min(index, 1)]))
			switch s.RequireSupport(len(extended) <= matchCountLimit); {
			case !s.SpendBudget(kernel.StepCost + prefix.Len()):
				return nil
			case pattern.HasMeta(component, 0):
				extended = append(extended, s.listMatches(prefix, component)...)
			default:
				extended = append(extended, text.Concat(prefix, names[index]))
			}
		}
		paths = extended
	}
	paths = slices.DeleteFunc(paths, func(path text.Text) bool {
		_, err := s.FileSystem.Lstat(s.Directory, path.Data)
		return err != nil
	})
	slices.SortFunc(paths, func(a, b text.Text) int { return strings.Compare(a.Data, b.Data) })
	return paths
}

// listMatches returns prefix joined with each matching name in that directory.
func (s *interpreter) listMatches(prefix text.Text, glob string) (matches []text.Text) {
	directory, err := s.Stat(prefix.Data + ".")
	if err != nil {
		return nil
	}
	children, _ := s.FileSystem.ReadDirectory(directory) // an unreadable directory has no match
	isMatch := s.compileGlob(glob)
	for _, child := range children {
		if isMatch(child.Name.Data) && (child.Name.Data[0] != '.' || glob[0] == '.') && s.SpendBudget(16*prefix.Len()) {
			matches = append(matches, text.Concat(prefix, child.Name))
		}
	}
	return matches
}

// removeAffix implements ${name#glob}, ${name%glob} and their longest forms.
func (s *interpreter) removeAffix(value text.Text, operation *syntax.Expansion) text.Text {
	operator, isMatch := operation.Op.String(), s.compileGlob(s.expandGlob(operation.Word))
	for step := 0; step <= value.Len() && s.IsAlive(); step++ {
		offset := step
		if operator == "##" || operator == "%" {
			offset = value.Len() - step
		}
		removed, kept := value.Slice(0, offset), value.SliceFrom(offset)
		if operator[0] == '%' {
			removed, kept = kept, removed
		}
		if isMatch(removed.Data) {
			s.RequireSupport(!value.IsInsideField(offset))
			return kept
		}
	}
	return value
}
