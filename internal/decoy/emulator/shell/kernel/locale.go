package kernel

import (
	"cmp"
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/profile"
)

// HasLocale reports whether the locale name is installed.
func (s *System) HasLocale(name string) bool {
	return slices.Contains(s.Profile.ListLines(profile.PrefixOutput+"locale -a"), normalizeLocale(name))
}

func normalizeLocale(name string) string {
	if language, charset, ok := strings.Cut(name, "."); ok {
		return language + "." + strings.ToLower(strings.ReplaceAll(charset, "-", ""))
	}
	return name
}

// getLocale returns the locale of category after setlocale(LC_ALL, ""), which
// has no effect if the locale of any category is missing.
func (p *Process) getLocale(category string) string {
	override := p.Getenv("LC_ALL").Data
	for _, pair := range p.Environment {
		name, value, _ := strings.Cut(pair.Data, "=")
		if (name == "LANG" || strings.HasPrefix(name, "LC_")) && value != "" && !p.HasLocale(cmp.Or(override, value)) {
			return "C"
		}
	}
	return normalizeLocale(cmp.Or(override, p.Getenv(category).Data, p.Getenv("LANG").Data, "C"))
}

// HasMultibyteLocale reports whether the process uses UTF-8.
func (p *Process) HasMultibyteLocale() bool {
	return strings.HasSuffix(p.getLocale("LC_CTYPE"), ".utf8")
}

// RequirePOSIXLocale marks the reply if category has the rules of a language.
func (p *Process) RequirePOSIXLocale(category string) {
	if strings.Contains(p.getLocale(category), "_") {
		p.MarkUnsupported()
	}
}
