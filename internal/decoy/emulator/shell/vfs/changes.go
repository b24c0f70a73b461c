package vfs

import (
	"encoding"
	"math"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/statedelta"
)

const (
	// operationOverhead exceeds the encoding of an operation without its paths and data.
	operationOverhead = 64
	// attributesOverhead exceeds that of the operations which describeNode adds.
	attributesOverhead = 3*operationOverhead + math.MaxUint8
	// removalReserve is the last part of the quota. Writes cannot use it, so that a full disk can be emptied.
	removalReserve = 8 << 10
)

// changeLog describes the changes of a FileSystem as operations.
type changeLog struct {
	// remainingBytes is the quota of the operations that TakeOperations has not returned.
	remainingBytes int64
	// isSuspended is set during changes that the log already has.
	isSuspended bool

	operations []statedelta.Operation
	// size is an upper bound on the encoding of operations, and of the attributes of changedNodes.
	size int64
	// committedCount and committedSize cover the operations that no refusal reverts.
	committedCount int
	committedSize  int64

	// changedNodes await their attributes, in the order of their first change.
	changedNodes []*Node
	isChanged    map[*Node]bool
}

// SetQuota limits the size of the operations that TakeOperations has yet to return.
func (f *FileSystem) SetQuota(remainingBytes int64) { f.log.remainingBytes = remainingBytes }

// GetPendingSize returns an upper bound on the encoding of the operations that TakeOperations has yet to return.
func (f *FileSystem) GetPendingSize() int64 { return f.log.size }

func (f *FileSystem) chargeQuota(size int64, reserve int64) {
	if f.log.size += size; f.log.size > f.log.remainingBytes-reserve {
		f.environment.MarkDiskFull()
	}
}

// Record adds operation to the log. One that has no encoding or exceeds the quota is refused.
func (f *FileSystem) Record(operation statedelta.Operation) {
	if f.log.isSuspended {
		return
	}
	if _, err := statedelta.Append(nil, withoutData(operation)); err != nil {
		f.environment.MarkUnsupported()
		return
	}
	reserve := int64(removalReserve)
	if operation.Kind == statedelta.Remove || operation.Kind == statedelta.AddLogin {
		reserve = 0
	}
	f.chargeQuota(int64(operationOverhead+len(operation.Path)+len(operation.Source)+len(operation.User)+len(operation.Data)), reserve)
	f.log.operations = append(f.log.operations, operation)
}

func withoutData(operation statedelta.Operation) statedelta.Operation {
	operation.Data = nil
	return operation
}

// recordWrite retains data.
func (f *FileSystem) recordWrite(node *Node, offset int64, data text.Text) {
	if f.log.isSuspended || node.isRemoved {
		return
	}
	path, bytes := node.GetPath().Data, data.GetBytes()
	inlineSize := min(max(statedelta.InlineSizeLimit-offset, 0), int64(len(bytes)))
	f.chargeQuota(inlineSize, 0) // A Replace may repeat it.
	f.extendWrite(statedelta.Operation{Kind: statedelta.Write, Path: path, Offset: offset, Data: bytes[:inlineSize:inlineSize]})
	f.extendWrite(statedelta.Operation{Kind: statedelta.WritePayload, Path: path, Offset: offset + inlineSize, Data: bytes[inlineSize:]})
}

// extendWrite joins write to the previous one if both are small.
func (f *FileSystem) extendWrite(write statedelta.Operation) {
	const joinedSizeLimit = 16 << 10
	if len(write.Data) == 0 {
		return
	}
	if count := len(f.log.operations); count > f.log.committedCount {
		last := &f.log.operations[count-1]
		if last.Kind == write.Kind && last.Path == write.Path && last.Offset+int64(len(last.Data)) == write.Offset && len(last.Data)+len(write.Data) <= joinedSizeLimit {
			f.chargeQuota(int64(len(write.Data)), removalReserve)
			last.Data = append(last.Data, write.Data...)
			return
		}
	}
	f.Record(write)
}

// markChanged makes the next commit record the attributes of node.
func (f *FileSystem) markChanged(node *Node) {
	if f.log.isSuspended || f.log.isChanged[node] || node.isRemoved {
		return
	}
	if f.log.isChanged == nil {
		f.log.isChanged = map[*Node]bool{}
	}
	f.log.isChanged[node], f.log.changedNodes = true, append(f.log.changedNodes, node)
	pathSize := int64(node.GetPath().Len())
	if pathSize > statedelta.PathSizeLimit {
		f.environment.MarkUnsupported()
	}
	size := attributesOverhead + 2*pathSize
	if node.content != nil && node.content.getStoredSize() <= statedelta.InlineSizeLimit {
		size += node.content.getStoredSize()
	}
	f.chargeQuota(size, 0)
}

// recordAttributes must precede a rename, which changes the paths of changedNodes.
func (f *FileSystem) recordAttributes() {
	for _, node := range f.log.changedNodes {
		if !node.isRemoved {
			f.log.operations = describeNode(f.log.operations, node)
		}
	}
	f.log.changedNodes, f.log.isChanged = nil, nil
}

func describeNode(operations []statedelta.Operation, node *Node) []statedelta.Operation {
	path, attributes := node.GetPath().Data, node.getAttributes()
	if stored := node.content; stored != nil && node.HasType(TypeRegular) {
		switch {
		case node.isInline() && stored.differsInReplay():
			operations = append(operations, statedelta.Operation{Kind: statedelta.Replace, Path: path, Data: stored.readRange(0, node.Size).GetBytes()})
			attributes.Comparison = statedelta.CompareChecksum
		case node.Size > statedelta.InlineSizeLimit && stored.summary != nil:
			state, _ := stored.summary.Digest.(encoding.BinaryMarshaler).MarshalBinary() // SHA-256 has no errors.
			operations = append(operations, statedelta.Operation{Kind: statedelta.Summarize, Path: path, LineCount: stored.summary.LineCount, Data: state})
		}
	}
	return append(operations, statedelta.Operation{Kind: statedelta.SetAttributes, Path: path, Attributes: attributes})
}

// isInline reports whether the node has all of its content, and that fits in an operation.
func (n *Node) isInline() bool {
	return n.Size <= statedelta.InlineSizeLimit && n.content.getStoredSize() == n.Size
}

func (n *Node) getAttributes() statedelta.Attributes {
	attributes := statedelta.Attributes{Mode: n.Mode, UID: uint32(n.UID), GID: uint32(n.GID), AccessTime: n.AccessTime, ModTime: n.ModTime, HasExplicitMode: n.hasExplicitMode}
	if n.content == nil || !n.HasType(TypeRegular) {
		return attributes
	}
	attributes.Size, attributes.Comparison = n.Size, statedelta.CompareChecksum
	hasFields := false
	switch summary := n.content.summary; {
	case n.isInline():
		scan := n.content.scanChunks()
		attributes.Checksum, hasFields = scan.checksum, scan.hasFields
	case summary != nil:
		attributes.Checksum, hasFields = summary.checksum, summary.hasFields
	default:
		attributes.Comparison = statedelta.CompareSize
	}
	if hasFields || n.content.isInexact {
		attributes.Comparison = statedelta.CompareNothing
	}
	return attributes
}

// CommitOperations must accompany each commit of the undo log.
func (f *FileSystem) CommitOperations() {
	f.recordAttributes()
	f.log.committedCount, f.log.committedSize = len(f.log.operations), f.log.size
}

// DiscardOperations must accompany each rollback of the undo log.
func (f *FileSystem) DiscardOperations() {
	clear(f.log.operations[f.log.committedCount:])
	f.log.operations, f.log.size = f.log.operations[:f.log.committedCount], f.log.committedSize
	f.log.changedNodes, f.log.isChanged = nil, nil
}

// HasUncommittedOperations reports whether DiscardOperations would have an effect.
func (f *FileSystem) HasUncommittedOperations() bool { return f.log.size > f.log.committedSize }

// TakeOperations removes the committed operations from the log. The Data of a WritePayload is its payload.
// The caller must deduct the size of their encoding with SetQuota.
func (f *FileSystem) TakeOperations() []statedelta.Operation {
	log := &f.log
	if log.committedSize == 0 {
		return nil
	}
	taken := log.operations[:log.committedCount]
	log.operations = append([]statedelta.Operation(nil), log.operations[log.committedCount:]...)
	log.size, log.committedCount, log.committedSize = log.size-log.committedSize, 0, 0
	return taken
}

// RunUnrecorded calls change as root, and omits its effects from the log.
func (f *FileSystem) RunUnrecorded(change func()) {
	defer func(uid, gid int, isSuspended bool) { f.UID, f.GID, f.log.isSuspended = uid, gid, isSuspended }(f.UID, f.GID, f.log.isSuspended)
	f.UID, f.GID, f.log.isSuspended = 0, 0, true
	change()
}
