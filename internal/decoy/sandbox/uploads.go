package sandbox

import (
	"math"
	"sync"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// uploadTracker follows the requests of one SFTP server, so that a scan need not read the earlier parts of an upload again.
type uploadTracker struct {
	mutex sync.Mutex
	// pendingOffsets has, for each unanswered request in order, the lowest offset that it can change.
	pendingOffsets []uint64
	// lowestOffset covers the requests that may have run since the previous takeOffset.
	lowestOffset uint64
	// isUnframed is set once replies cannot be matched with requests.
	isUnframed bool
}

// maxPendingRequestCount exceeds what clients send ahead.
const maxPendingRequestCount = 4096

// addInput precedes the write of input to the server.
func (u *uploadTracker) addInput(input protocol.Message) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	offset, isPacket := shell.ParseSFTPWriteOffset(input.Data)
	if u.isUnframed = u.isUnframed || !isPacket || len(u.pendingOffsets) == maxPendingRequestCount; !u.isUnframed {
		u.pendingOffsets, u.lowestOffset = append(u.pendingOffsets, offset), min(u.lowestOffset, offset)
	}
}

func (u *uploadTracker) addReplies(count int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isUnframed = u.isUnframed || count > len(u.pendingOffsets)
	u.pendingOffsets = u.pendingOffsets[min(count, len(u.pendingOffsets)):]
}

// takeOffset precedes a scan. The requests that arrive during that scan count toward the next.
func (u *uploadTracker) takeOffset() uint64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	offset := u.lowestOffset
	u.lowestOffset = math.MaxUint64
	for _, pending := range u.pendingOffsets {
		u.lowestOffset = min(u.lowestOffset, pending)
	}
	if u.isUnframed {
		return 0
	}
	return offset
}

// takeUploads returns control.TakeChanges.Uploads.
func (s *Sandbox) takeUploads() (uploads []uint64) {
	const maxUploadCount = 64
	for processID, tracker := range s.scans.uploads.Range {
		if offset := tracker.(*uploadTracker).takeOffset(); len(uploads) < 2*maxUploadCount {
			uploads = append(uploads, processID.(uint64), offset)
		}
	}
	return uploads
}
