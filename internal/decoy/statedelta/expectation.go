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
	// changedPaths is the next result of TakeChangedPaths.
	changedPaths map[string]bool
	size         int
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
			e.setFile(o.Path, ExpectedFile{})
		case Replace:
			e.setFile(o.Path, ExpectedFile{Content: append([]byte{}, o.Data...)})
		case SetAttributes:
			e.setFile(o.Path, ExpectedFile{Attributes: o.Attributes, Content: file.Content})
		case Remove:
			e.setFile(o.Path, ExpectedFile{IsRemoved: true})
		case Rename:
			e.renameTree(o.Source, o.Path)
		case ReportDirectory:
			if e.Directories[o.Channel] = o.Path; o.Path == "" {
				delete(e.Directories, o.Channel)
			}
		}
	}
}

// getMemorySize returns the part of GetSize that a file accounts for.
func getMemorySize(path string, file ExpectedFile) int {
	const entrySize = 256
	return entrySize + len(path) + len(file.Content)
}

func (e *Expectation) setFile(path string, file ExpectedFile) {
	if e.deleteFile(path); e.changedPaths == nil {
		e.changedPaths = map[string]bool{}
	}
	e.files[path], e.changedPaths[path] = file, true
	e.size += getMemorySize(path, file)
}

func (e *Expectation) deleteFile(path string) {
	if file, exists := e.files[path]; exists {
		e.size -= getMemorySize(path, file)
		delete(e.files, path)
		delete(e.changedPaths, path)
	}
}

// GetSize estimates the memory of the expected files.
func (e *Expectation) GetSize() int { return e.size }

// FindFile returns the expected state of path, if a delta has changed it.
func (e *Expectation) FindFile(path string) (file ExpectedFile, isExpected bool) {
	file, isExpected = e.files[path]
	file.Path = path
	return file, isExpected
}

// TakeChangedPaths returns the set of paths that Add has changed since the previous call. It is never nil.
func (e *Expectation) TakeChangedPaths() map[string]bool {
	paths := e.changedPaths
	if e.changedPaths = nil; paths == nil {
		return map[string]bool{}
	}
	return paths
}

func (e *Expectation) renameTree(source, target string) {
	root := e.files[source]
	if root.Mode&TypeMask != TypeRegular {
		moved := map[string]ExpectedFile{}
		sourcePrefix, targetPrefix := source+"/", target+"/"
		for path, file := range e.files {
			suffix, isMoved := strings.CutPrefix(path, sourcePrefix)
			if isMoved && len(targetPrefix)+len(suffix) <= PathSizeLimit {
				moved[targetPrefix+suffix] = file
			}
			if isMoved || strings.HasPrefix(path, targetPrefix) {
				e.deleteFile(path)
			}
		}
		for path, file := range moved {
			e.setFile(path, file)
		}
	}
	e.setFile(source, ExpectedFile{IsRemoved: true})
	e.setFile(target, root)
}

// ListFiles returns the changed paths in lexical order.
func (e *Expectation) ListFiles() []ExpectedFile {
	var files []ExpectedFile
	for _, path := range slices.Sorted(maps.Keys(e.files)) {
		file, _ := e.FindFile(path)
		files = append(files, file)
	}
	return files
}

// ListVolatileFiles returns those of ListFiles that have Content.
func (e *Expectation) ListVolatileFiles() []ExpectedFile {
	return slices.DeleteFunc(e.ListFiles(), func(file ExpectedFile) bool { return file.Content == nil })
}
