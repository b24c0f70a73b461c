package vfs

import (
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/protocol"
)

// volatileNodeLimit bounds the files that one reply reports.
const volatileNodeLimit = 64

func differsInReplay(data text.Text) bool { return data.DependsOnTime() || data.HasField(text.Random) }

// trackVolatileContent follows each append of data to node. It refuses a clock or
// a gauge that ReportStoredFiles would omit, since a replay would change the file.
func (f *FileSystem) trackVolatileContent(node *Node, data text.Text) {
	isTracked := slices.Contains(f.volatileNodes, node)
	if node.isRemoved || !isTracked && !differsInReplay(data) {
		return
	}
	f.hasStoredTime = f.hasStoredTime || data.DependsOnTime()
	isRestorable := isTracked || len(f.volatileNodes) < volatileNodeLimit
	if !isTracked && isRestorable {
		f.volatileNodes = append(f.volatileNodes, node)
	}
	if !f.hasStoredTime {
		return
	}
	var totalSize int64
	for _, tracked := range f.volatileNodes {
		if !tracked.isRemoved {
			totalSize += tracked.getReportedSize()
		}
	}
	isRestorable = isRestorable && totalSize <= protocol.StoredFileSizeLimit && node.content.getStoredSize() == node.Size
	if isRestorable && !isTracked {
		data = node.content.readRange(0, node.Size)
	}
	if !isRestorable || strings.Contains(data.Data, "\x00") {
		f.environment.MarkUnsupported()
	}
}

func (n *Node) getReportedSize() int64 { return int64(n.GetPath().Len()) + n.Size + 2 }

// ReportStoredFiles adds to output, which ends a reply, the files that have received a
// clock, a gauge or $RANDOM since the last call.
func (f *FileSystem) ReportStoredFiles(output *protocol.Message) {
	var totalSize int64
	for _, node := range f.volatileNodes {
		path, size := node.GetPath().Data, node.getReportedSize()
		if node.isRemoved || node.content == nil || node.Size == 0 || node.content.getStoredSize() != node.Size || totalSize+size > protocol.StoredFileSizeLimit {
			continue
		}
		if stored := node.content.readRange(0, node.Size); differsInReplay(stored) && !strings.Contains(stored.Data, "\x00") {
			protocol.AddStoredFile(output, protocol.StoredFile{Path: path, Content: stored.Data})
			totalSize += size
		}
	}
	f.volatileNodes, f.hasStoredTime = nil, false
}
