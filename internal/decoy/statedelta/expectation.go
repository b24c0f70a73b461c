package statedelta

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// ExpectedFile is the state of a path after the expected deltas.
type ExpectedFile struct {
	Path      string
	IsRemoved bool
	// Attributes is zero if no SetAttributes has followed the last change. The file must then only exist.
	Attributes
	// Content, unless it is nil, replaces the follower's before the comparison.
	Content []byte
}

// Compare returns how actual, the attributes of the follower's file, differs. It ignores the
// times. computeChecksum is called only if the sizes are equal; its result may be unknown.
func (f ExpectedFile) Compare(actual Attributes, computeChecksum func() (checksum uint32, isKnown bool)) (difference string) {
	switch {
	case f.Mode == 0:
	case actual.Mode != f.Mode || actual.UID != f.UID || actual.GID != f.GID:
		return fmt.Sprintf("%q has mode %o and owner %d:%d, expected %o and %d:%d", f.Path, actual.Mode, actual.UID, actual.GID, f.Mode, f.UID, f.GID)
	case f.Comparison >= CompareSize && actual.Size != f.Size:
		return fmt.Sprintf("%q has %d bytes, expected %d", f.Path, actual.Size, f.Size)
	case f.Comparison == CompareChecksum:
		if checksum, isKnown := computeChecksum(); isKnown && checksum != f.Checksum {
			return fmt.Sprintf("%q has checksum %08x, expected %08x", f.Path, checksum, f.Checksum)
		}
	}
	return ""
}

// Expectation folds expected deltas into what a state check compares. The zero value expects nothing.
type Expectation struct {
	files map[string]ExpectedFile
	// Directories holds the working directory of each channel's shell.
	Directories map[uint32]string
}

// Add takes the operations of the next expected delta.
func (e *Expectation) Add(operations []Operation) {
	if e.files == nil {
		e.files, e.Directories = map[string]ExpectedFile{}, map[uint32]string{}
	}
	for _, o := range operations {
		switch file := e.files[o.Path]; o.Kind {
		case Create, Write, WritePayload, CopyRange, Truncate:
			e.files[o.Path] = ExpectedFile{}
		case Replace:
			e.files[o.Path] = ExpectedFile{Content: append([]byte{}, o.Data...)}
		case SetAttributes:
			e.files[o.Path] = ExpectedFile{Attributes: o.Attributes, Content: file.Content}
		case Remove:
			e.files[o.Path] = ExpectedFile{IsRemoved: true}
		case Rename:
			e.renameTree(o.Source, o.Path)
		case ReportDirectory:
			e.Directories[o.Channel] = o.Path
		}
	}
}

func (e *Expectation) renameTree(source, target string) {
	root := e.files[source]
	if root.Mode&TypeMask != TypeRegular {
		moved := map[string]ExpectedFile{}
		sourcePrefix, targetPrefix := source+"/", target+"/"
		maps.DeleteFunc(e.files, func(path string, file ExpectedFile) bool {
			suffix, isMoved := strings.CutPrefix(path, sourcePrefix)
			if isMoved {
				moved[targetPrefix+suffix] = file
			}
			return isMoved || strings.HasPrefix(path, targetPrefix)
		})
		maps.Copy(e.files, moved)
	}
	e.files[source] = ExpectedFile{IsRemoved: true}
	e.files[target] = root
}

// ListFiles returns the changed paths in lexical order.
func (e *Expectation) ListFiles() []ExpectedFile {
	var files []ExpectedFile
	for _, path := range slices.Sorted(maps.Keys(e.files)) {
		file := e.files[path]
		file.Path = path
		files = append(files, file)
	}
	return files
}
