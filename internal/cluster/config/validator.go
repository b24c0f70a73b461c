package config

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"

	"decoysplice/internal/base/yamlfile"
)

// validator collects the mistakes of one file. Each section has a validate
// method that takes the validator positioned at it, fills in defaults, resolves
// paths and reports mistakes.
type validator struct {
	position      yamlfile.Position
	baseDirectory string
	deployment    *Deployment
	mistakes      *[]error
	// skipsDecoys omits the costly checks of each decoy, which set no defaults.
	skipsDecoys bool
}

// selectPath descends along mapping keys and sequence indexes.
func (v validator) selectPath(path ...any) validator {
	v.position = v.position.At(path...)
	return v
}

func (v validator) reportf(format string, arguments ...any) {
	*v.mistakes = append(*v.mistakes, v.position.Errorf(format, arguments...))
}

// resolvePaths makes each non-empty path absolute.
func (v validator) resolvePaths(paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(v.baseDirectory, *path)
		}
	}
}

func (v validator) requirePersona(name string) {
	if _, ok := v.deployment.Personas[name]; !ok {
		v.reportf("unknown persona %q, expected one of %q", name, sortKeys(v.deployment.Personas))
	}
}

func (v validator) requireProtocol(name string) {
	known := v.deployment.ListProtocols()
	if !slices.Contains(known, name) {
		v.reportf("unknown protocol %q, expected one of %q", name, known)
	}
}

func sortKeys[K cmp.Ordered, V any](values map[K]V) []K {
	return slices.Sorted(maps.Keys(values))
}
