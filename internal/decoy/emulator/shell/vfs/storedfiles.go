package vfs

import (
	"strings"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/protocol"
)

// volatileNodeLimit bounds the files that one reply reports.
const volatileNodeLimit = 64

func differsInReplay(data text.Text) bool { return data.DependsOnTime() || data.HasField(text.Random) }

// ReportStoredFiles adds to output, which ends a reply, the files that have received a
// clock, a gauge or $RANDOM since the last call.
func (f *FileSystem) ReportStoredFiles(output *protocol.Message) {
	var totalSize int64
	for _, node := range f.volatileNodes {
		path := node.GetPath().Data
		size := int64(len(path)) + node.Size + 2
		if node.isRemoved || node.content == nil || node.Size == 0 || node.content.getStoredSize() != node.Size || totalSize+size > protocol.StoredFileSizeLimit {
			continue
		}
		if stored := node.content.readRange(0, node.Size); differsInReplay(stored) && !strings.Contains(stored.Data, "\x00") {
			protocol.AddStoredFile(output, protocol.StoredFile{Path: path, Content: stored.Data})
			totalSize += size
		}
	}
	f.volatileNodes = nil
}
