package vfs

import (
	"slices"

	"decoysplice/internal/protocol"
)

const (
	// The limits of a session's reports.
	reportCountLimit, reportSizeLimit = 2000, 16 << 20
	// A file that has had eagerVersionLimit reports waits for a reply that does not write it.
	eagerVersionLimit = 8
)

// writtenFile is a file that awaits ReportWrittenFiles.
type writtenFile struct {
	node *Node
	// removedContent is what node held when it was removed.
	removedContent string
	// isDeferred is set if a reply has ended since the last write.
	isDeferred bool
}

// reportUsage counts toward the limits of a session's reports.
type reportUsage struct {
	count, size   int
	versionCounts map[*Node]int
}

func (f *FileSystem) findWrittenFile(node *Node) int {
	return slices.IndexFunc(f.writtenFiles, func(file writtenFile) bool { return file.node == node })
}

// replaceWrittenFile copies the list, which the undo log may share.
func (f *FileSystem) replaceWrittenFile(index int, file writtenFile) {
	f.writtenFiles = slices.Clone(f.writtenFiles)
	f.writtenFiles[index] = file
}

// SuspendReports omits the writes from ReportWrittenFiles that precede the call of its result.
func (f *FileSystem) SuspendReports() (resume func()) {
	ownFiles := f.writtenFiles
	return func() { f.writtenFiles = ownFiles }
}

// trackWrite follows each change of the content of node.
func (f *FileSystem) trackWrite(node *Node) {
	switch index := f.findWrittenFile(node); {
	case node.isRemoved:
	case index < 0 && len(f.writtenFiles) < protocol.WrittenFileCountLimit:
		f.writtenFiles = append(f.writtenFiles, writtenFile{node: node})
	case index >= 0 && f.writtenFiles[index].isDeferred:
		f.replaceWrittenFile(index, writtenFile{node: node})
	}
}

// trackRemoval precedes the release of the content of node.
func (f *FileSystem) trackRemoval(node *Node) {
	if index := f.findWrittenFile(node); index >= 0 {
		remainingSize := protocol.WrittenFileSizeLimit
		for _, file := range f.writtenFiles {
			remainingSize -= len(file.removedContent)
		}
		f.replaceWrittenFile(index, writtenFile{node: node, removedContent: node.readWholeContent(remainingSize)})
	}
}

// readWholeContent returns "" if the content exceeds sizeLimit, or is no longer stored.
func (n *Node) readWholeContent(sizeLimit int) string {
	if n.Size > int64(sizeLimit) || n.content == nil || n.content.getStoredSize() != n.Size {
		return ""
	}
	return n.content.readRange(0, n.Size).Data
}

// ReportWrittenFiles adds to output, which ends a reply, the files that have been written since the last call.
func (f *FileSystem) ReportWrittenFiles(output *protocol.Message) {
	pending, usage, remainingSize := f.writtenFiles, &f.reportUsage, protocol.WrittenFileSizeLimit
	f.writtenFiles = nil
	if len(pending) > 0 && usage.versionCounts == nil {
		usage.versionCounts = map[*Node]int{}
	}
	for _, file := range pending {
		node, path := file.node, file.node.GetPath().Data
		if usage.count >= reportCountLimit {
			return
		}
		if len(path) > remainingSize || usage.versionCounts[node] >= eagerVersionLimit && !file.isDeferred && !node.isRemoved {
			file.isDeferred = true
			f.writtenFiles = append(f.writtenFiles, file)
			continue
		}
		sizeLimit := min(remainingSize-len(path), reportSizeLimit-usage.size)
		content := node.readWholeContent(sizeLimit)
		if node.isRemoved && len(file.removedContent) <= sizeLimit {
			content = file.removedContent
		}
		protocol.AddWrittenFile(output, protocol.WrittenFile{Path: path, Size: node.Size, Mode: node.Mode &^ TypeMask, IsDeleted: node.isRemoved, Content: content})
		remainingSize -= len(path) + len(content)
		usage.count, usage.size = usage.count+1, usage.size+len(content)
		usage.versionCounts[node]++
	}
}
