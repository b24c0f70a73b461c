package guest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// nodeDirectory has the contents of each regular file until that gets its path. It is on the file system of the upper layer.
const nodeDirectory = stagingDirectory + "/nodes"

// restoredNode is a file that a series of control.FileChange describes.
type restoredNode struct {
	entry    control.ArchiveEntry
	children map[string]restoredChild
	// parent and name are set once the node is in the archive.
	parent *restoredNode
	name   string
}

type restoredChild struct {
	id uint64
	// order is that of the creation, which a listing shows.
	order int
}

// nodeTable applies an untrusted series of control.FileChange.
type nodeTable struct {
	nodes             map[uint64]*restoredNode
	changeCount       int
	templateDirectory string
	dropsStaleFiles   bool
	// file has the contents of the node fileID, or is nil.
	file   *os.File
	fileID uint64
}

// convertChanges returns an archive whose regular files have their contents in nodeDirectory.
func convertChanges(changes io.Reader) (io.Reader, error) {
	if err := os.Mkdir(nodeDirectory, 0o700); err != nil {
		return nil, err
	}
	table := nodeTable{nodes: map[uint64]*restoredNode{}}
	defer func() { table.file.Close() }()
	for reader := (control.FileChangeReader{Input: changes}); ; table.changeCount++ {
		change, err := reader.ReadChange()
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			err = table.applyChange(change)
		}
		if err != nil {
			return nil, fmt.Errorf("apply the file change %d: %w", table.changeCount, err)
		}
	}
	table.mergeTemplate()
	var archive bytes.Buffer
	for index, treePath := range []string{"/", "/dev", "/run"} {
		if err := table.writeNode(&archive, control.UpperNode+uint64(index), nil, ".", treePath); err != nil {
			return nil, err
		}
	}
	return &archive, nil
}

func getContentsPath(id uint64) string { return nodeDirectory + "/" + strconv.FormatUint(id, 10) }

func (n *restoredNode) hasType(fileType int) bool {
	return n != nil && n.entry.Mode&unix.S_IFMT == fileType
}

// applyChange accepts changes of unknown nodes. Those that precede a snapshot can follow it, and then end in ForgetNode.
func (t *nodeTable) applyChange(change control.FileChange) error {
	target := t.nodes[change.Node]
	switch change.Kind {
	case control.SetNode:
		if target == nil {
			target = &restoredNode{}
			t.nodes[change.Node] = target
		}
		if target.entry = change.Entry; target.hasType(unix.S_IFREG) {
			return t.useContents(change.Node, func(file *os.File) error { return file.Truncate(int64(change.Entry.Size)) })
		}
	case control.WriteData:
		if target != nil {
			return t.useContents(change.Node, func(file *os.File) error {
				_, err := file.WriteAt(change.Data, int64(change.Offset))
				return err
			})
		}
	case control.ClearData:
		if target != nil {
			return t.useContents(change.Node, func(file *os.File) error {
				size := min(change.Size, max(target.entry.Size-change.Offset, 1))
				return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(change.Offset), int64(size))
			})
		}
	case control.SetChild:
		if change.Name == "" || change.Name == "." || change.Name == ".." || strings.Contains(change.Name, "/") {
			return fmt.Errorf("%.200q is no file name", change.Name)
		}
		if target != nil {
			target.setChild(change.Name, restoredChild{change.Child, t.changeCount})
		}
	case control.ForgetNode:
		delete(t.nodes, change.Node)
		t.file.Close()
		t.file = nil
		_ = unix.Unlink(getContentsPath(change.Node)) // It may be no regular file.
	case control.SetTemplate:
		t.templateDirectory = change.Name
	case control.DropStaleFiles:
		t.dropsStaleFiles = true
	}
	return nil
}

func (n *restoredNode) setChild(name string, child restoredChild) {
	if n.children == nil {
		n.children = map[string]restoredChild{}
	}
	if n.children[name] = child; child.id == 0 {
		delete(n.children, name)
	}
}

func (t *nodeTable) useContents(id uint64, use func(*os.File) error) (err error) {
	if t.file == nil || t.fileID != id {
		t.file.Close()
		t.fileID = id
		if t.file, err = os.OpenFile(getContentsPath(id), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	return use(t.file)
}

func (n *restoredNode) isOpaque() bool {
	index := slices.Index(n.entry.Attributes, opaqueAttribute)
	return index >= 0 && index+1 < len(n.entry.Attributes) && n.entry.Attributes[index+1] == "y"
}

// mergeTemplate adds the files of the template that the upper layer does not hide, and makes their directory opaque.
func (t *nodeTable) mergeTemplate() {
	directory, template := t.nodes[control.UpperNode], t.nodes[control.TemplateNode]
	for name := range strings.SplitSeq(t.templateDirectory, "/") {
		if directory == nil || template == nil {
			return
		}
		if directory = t.nodes[directory.children[name].id]; !directory.hasType(unix.S_IFDIR) || directory.isOpaque() {
			return
		}
	}
	t.mergeDirectory(directory, template)
	directory.entry.Attributes = append(directory.entry.Attributes, opaqueAttribute, "y")
}

func (t *nodeTable) mergeDirectory(upper, lower *restoredNode) {
	lowerChildren := lower.children
	lower.children = nil // That ends a cycle.
	for name, child := range lowerChildren {
		switch upperChild, lowerChild := t.nodes[upper.children[name].id], t.nodes[child.id]; {
		case upperChild == nil:
			upper.setChild(name, restoredChild{child.id, child.order - t.changeCount})
		case upperChild.hasType(unix.S_IFCHR): // a whiteout
			delete(upper.children, name)
		case upperChild.hasType(unix.S_IFDIR) && lowerChild.hasType(unix.S_IFDIR) && !upperChild.isOpaque():
			t.mergeDirectory(upperChild, lowerChild)
		}
	}
}

// formatPath is relative to the root of the node's tree.
func (n *restoredNode) formatPath() string {
	var names []string
	for ; n.parent != nil; n = n.parent {
		names = append(names, n.name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}

// writeNode puts each directory but a root into a control.ModeSubtree. absolutePath is empty where no stale file can be.
func (t *nodeTable) writeNode(archive *bytes.Buffer, id uint64, parent *restoredNode, name, absolutePath string) error {
	writeEntry := func(entry control.ArchiveEntry) { _ = control.WriteArchiveEntry(archive, entry) } // A buffer has no errors.
	written := t.nodes[id]
	switch {
	case written == nil || written.hasType(0) || written.hasType(control.ModeSubtree) || parent == nil && !written.hasType(unix.S_IFDIR):
		return fmt.Errorf("the node %d of %.200q is missing or invalid", id, name)
	case t.dropsStaleFiles && isStale(absolutePath):
		return nil
	case written.name != "" && written.hasType(unix.S_IFDIR):
		return fmt.Errorf("the directory %.200q has two paths", name)
	case written.name != "":
		writeEntry(control.ArchiveEntry{Path: name, Target: written.formatPath()})
		return nil
	}
	written.parent, written.name = parent, name
	entry := written.entry
	if entry.Path, entry.IsPartial = name, written.hasType(unix.S_IFDIR); written.hasType(unix.S_IFREG) {
		entry.Target = strconv.FormatUint(id, 10)
	}
	if writeEntry(entry); !entry.IsPartial {
		return nil
	}
	if parent != nil {
		writeEntry(control.ArchiveEntry{Path: name, Mode: control.ModeSubtree})
	}
	compareOrder := func(first, second string) int {
		return cmp.Compare(written.children[first].order, written.children[second].order)
	}
	for _, childName := range slices.SortedFunc(maps.Keys(written.children), compareOrder) {
		childPath := ""
		if absolutePath != "" && len(absolutePath) < subtreePathSize {
			childPath = path.Join(absolutePath, childName)
		}
		if err := t.writeNode(archive, written.children[childName].id, written, childName, childPath); err != nil {
			return err
		}
	}
	if entry.IsPartial = false; parent != nil {
		writeEntry(control.ArchiveEntry{})
	}
	if writeEntry(entry); parent == nil {
		writeEntry(control.ArchiveEntry{})
	}
	return nil
}

// moveContents creates the regular file of an entry that convertChanges has written.
func moveContents(entry control.ArchiveEntry) error {
	id, err := strconv.ParseUint(entry.Target, 10, 64)
	if err != nil {
		return err
	}
	source, err := os.OpenFile(getContentsPath(id), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer source.Close()
	switch err := unix.Renameat2(unix.AT_FDCWD, source.Name(), unix.AT_FDCWD, entry.Path, unix.RENAME_NOREPLACE); {
	case err == nil:
		return setFileSize(source, entry)
	case !errors.Is(err, unix.EXDEV):
		return err
	}
	var extents bytes.Buffer // The other file systems are small.
	if err := writeExtents(&extents, source); err != nil {
		return err
	}
	return restoreContents(&extents, entry)
}
