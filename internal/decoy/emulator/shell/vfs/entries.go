package vfs

import (
	"cmp"
	"errors"
	"regexp"
	"strings"
	"syscall"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/undo"
	"decoysplice/internal/decoy/statedelta"
)

// createdNodeLimit is the limit on the files that a session has at one time.
const createdNodeLimit = 8192

// entry is a name in a directory. node is nil if the name is unused.
type entry struct {
	directory *Node
	name      text.Text
	node      *Node
}

func (e entry) isDot() bool { return e.name.Data == "." || e.name.Data == ".." }

func (f *FileSystem) findEntry(start *Node, path text.Text) (entry, error) {
	if path.Data == "" {
		return entry{}, syscall.ENOENT
	}
	prefix, name := SplitPath(path)
	directory, err := f.Stat(start, cmp.Or(prefix.Data, "."))
	if err != nil {
		return entry{}, err
	}
	node, err := f.lookUp(directory, name.Data)
	if errors.Is(err, syscall.ENOENT) && !directory.isRemoved {
		err = nil
	}
	return entry{directory, name.Clone(), node}, err
}

// Create adds an empty file or directory. It does not apply Umask to mode.
func (f *FileSystem) Create(start *Node, path text.Text, mode uint32) (*Node, error) {
	node := &Node{Mode: mode, UID: f.UID, GID: f.GID, LinkCount: 1, ModTime: f.GetTime(), IsListed: true, content: &content{}}
	node.AccessTime = node.ModTime
	target, err := f.findEntry(start, path)
	switch {
	case err != nil:
		return nil, err
	case !node.IsDirectory() && strings.HasSuffix(path.Data, "/"):
		return nil, syscall.EISDIR
	case target.node != nil:
		return nil, syscall.EEXIST
	case f.createdCount >= findMount(target.directory).nodeCountLimit || exceedsDepthLimit(node, target.directory):
		f.environment.MarkUnsupported()
		return nil, syscall.ENOSPC
	}
	if err := f.CheckAccess(target.directory, Write); err != nil {
		return nil, err
	}
	if target.directory.Mode&SetGID != 0 {
		node.GID = target.directory.GID
	}
	if node.IsDirectory() {
		node.Mode |= target.directory.Mode & SetGID
		node.LinkCount, node.Size, node.BlockCount = 2, pageSize, blocksPerPage
		if target.directory.IsOnTmpfs() {
			node.Size, node.BlockCount = 2*tmpfsEntrySize, 0
		}
	}
	f.createdCount++
	f.attachNode(node, target)
	f.Record(statedelta.Operation{Kind: statedelta.Create, Path: node.GetPath().Data, Attributes: node.getAttributes()})
	f.markChanged(node)
	return node, nil
}

// IsOnTmpfs relies on the directories of disk file systems occupying blocks.
func (n *Node) IsOnTmpfs() bool { return n.BlockCount == 0 }

func (f *FileSystem) saveEntry(node, directory *Node, name string) {
	f.saveNode(node)
	f.saveNode(directory)
	undo.SaveEntry(f.changes, directory.children, name)
}

// isMerged reports whether a directory is in several layers of an overlay.
func (n *Node) isMerged() bool { return n.LinkCount == 1 }

func (f *FileSystem) attachNode(node *Node, target entry) {
	f.saveEntry(node, target.directory, target.name.Data)
	if target.name.DependsOnTime() {
		f.environment.MarkUnsupported() // A replay would create another name.
	}
	f.lastSequence++
	node.parent, node.Name, node.sequence = target.directory, target.name, f.lastSequence
	target.directory.setChild(target.name.Data, node)
	f.updateParent(node, +1)
}

func (f *FileSystem) detachNode(node *Node) {
	directory, name := node.parent, node.Name.Data
	f.saveEntry(node, directory, name)
	delete(directory.children, name)
	if directory.recorded != nil && directory.recorded.children[name] != nil {
		directory.setChild(name, nil)
	}
	f.updateParent(node, -1)
}

func (f *FileSystem) updateParent(node *Node, entryDelta int) {
	directory := node.parent
	directory.ModTime = f.GetTime()
	f.markChanged(directory)
	if node.IsDirectory() && !directory.isMerged() {
		directory.LinkCount += entryDelta
	}
	if directory.IsOnTmpfs() {
		directory.Size += int64(entryDelta) * tmpfsEntrySize
	}
	f.reportChange(node)
}

func (f *FileSystem) checkUnlink(node *Node) error {
	directory := node.parent
	if directory == nil {
		return syscall.EBUSY
	}
	if err := f.CheckAccess(directory, Write|Execute); err != nil {
		return err
	}
	if directory.Mode&Sticky != 0 && f.UID != 0 && f.UID != node.UID && f.UID != directory.UID {
		return syscall.EPERM
	}
	if node.recorded != nil && !f.isPlainHomeEntry(node) {
		f.environment.MarkUnsupported() // it may be a mount point
	}
	return nil
}

// isPlainHomeEntry reports whether the recorded node is a directory inside a home directory, such
// as .ssh, that is in one layer of an overlay and is no mount point.
func (f *FileSystem) isPlainHomeEntry(node *Node) bool {
	path := node.GetPath().Data
	if !node.IsDirectory() || node.isMerged() || !homeEntry.MatchString(path) {
		return false
	}
	mounts, isRecorded := f.environment.ReadRecorded("/proc/mounts")
	return isRecorded && !strings.Contains(mounts.Data, " "+path)
}

var homeEntry = regexp.MustCompile(`^/(root|home/[\w.-]+)/[\w.-]+$`)

func (f *FileSystem) checkRemove(node *Node) error {
	if node.isRemoved {
		return syscall.ENOENT
	}
	if err := f.checkUnlink(node); err != nil {
		return err
	}
	if len(node.listChildren()) > 0 {
		return syscall.ENOTEMPTY
	}
	return nil
}

// Remove unlinks a file or an empty directory, and frees its contents.
func (f *FileSystem) Remove(node *Node) error {
	err := f.checkRemove(node)
	if err == nil {
		f.Record(statedelta.Operation{Kind: statedelta.Remove, Path: node.GetPath().Data})
		f.unlinkNode(node)
	}
	return err
}

func (f *FileSystem) unlinkNode(node *Node) {
	f.detachNode(node)
	f.trackRemoval(node)
	node.isRemoved, node.LinkCount = true, 0
	f.usedBlocks -= node.BlockCount
	if node.recorded == nil {
		f.createdCount--
	}
	if node.content != nil {
		node.content.dropChunks(&f.quota, 0)
	}
}

// Rename is rename(2).
func (f *FileSystem) Rename(start *Node, oldPath, newPath text.Text) error {
	source, sourceErr := f.findEntry(start, oldPath)
	target, targetErr := f.findEntry(start, newPath)
	switch err := cmp.Or(sourceErr, targetErr); {
	case err != nil:
		return err
	case findMount(source.directory) != findMount(target.directory):
		f.environment.MarkUnsupported()
		return syscall.EXDEV
	case source.isDot() || target.isDot():
		return syscall.EBUSY
	case source.node == nil:
		return syscall.ENOENT
	case !source.node.IsDirectory() && (strings.HasSuffix(oldPath.Data, "/") || strings.HasSuffix(newPath.Data, "/")):
		return syscall.ENOTDIR
	case source.node == target.node:
		return nil
	case source.node.Contains(target.directory):
		return syscall.EINVAL
	case exceedsDepthLimit(source.node, target.directory):
		f.environment.MarkUnsupported()
		return syscall.ENOSPC
	}
	switch err := cmp.Or(f.checkUnlink(source.node), f.CheckAccess(target.directory, Write)); {
	case err != nil:
		return err
	case target.node != nil && source.node.IsDirectory() && !target.node.IsDirectory():
		return cmp.Or[error](f.checkUnlink(target.node), syscall.ENOTDIR)
	case target.node != nil && !source.node.IsDirectory() && target.node.IsDirectory():
		return cmp.Or[error](f.checkUnlink(target.node), syscall.EISDIR)
	case source.node.IsDirectory() && source.directory != target.directory && f.CheckAccess(source.node, Write) != nil:
		return syscall.EACCES // Its entry ".." would change.
	case target.node != nil:
		if err := f.checkRemove(target.node); err != nil {
			return err
		}
		f.unlinkNode(target.node)
		target.directory.HasUnknownOrder = true
	}
	f.recordAttributes()
	newPath = JoinPath(target.directory.GetPath(), target.name)
	f.Record(statedelta.Operation{Kind: statedelta.Rename, Source: source.node.GetPath().Data, Path: newPath.Data})
	f.detachNode(source.node)
	f.attachNode(source.node, target)
	return nil
}
