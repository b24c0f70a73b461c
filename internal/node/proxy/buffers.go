package proxy

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"decoysplice/internal/protocol"
)

// Windows bound the buffers of one session. The limits here bound their sum, which each stallCheckInterval measures.

const (
	// totalBufferLimit is the unread output and input of all sessions, above which some are closed.
	totalBufferLimit = 512 << 20
	// totalUploadLimit is the input that awaits decoys, above which each upload may have only reducedUploadLimit.
	// Otherwise a busy machine logs and copies every client's whole window before it answers the first request.
	totalUploadLimit, reducedUploadLimit = 16 << 20, 64 << 10
	// uploadPauseTimeout lets the other channels of a connection proceed if one upload is blocked in its decoy.
	uploadPauseTimeout = 5 * time.Second
)

var errBufferLimit = errors.New("evicted: the proxy's buffers are full")

// bufferSizes holds the latest measurement of a session.
type bufferSizes struct{ totalSize, uploadSize int }

// bufferUser is a session as bufferMonitor sees it.
type bufferUser interface {
	getSourceKey() netip.Addr
	measureIdleTime() time.Duration
	measureBuffers() bufferSizes
	closeForBuffers()
}

type bufferMonitor struct {
	totalSize     atomic.Int64
	limitsUploads atomic.Bool
}

// reviewBuffers closes sessions until the others have at most sizeLimit. Of those with more than an equal
// share, it starts with the ones whose source holds the most, and whose client has been silent the longest.
func (m *bufferMonitor) reviewBuffers(users []bufferUser, sizeLimit int) {
	type candidate struct {
		bufferUser
		size   int
		weight float64
	}
	var total bufferSizes
	var candidates []candidate
	for _, user := range users {
		sizes := user.measureBuffers()
		total.totalSize, total.uploadSize = total.totalSize+sizes.totalSize, total.uploadSize+sizes.uploadSize
		if sizes.totalSize > sizeLimit/len(users) {
			candidates = append(candidates, candidate{bufferUser: user, size: sizes.totalSize})
		}
	}
	m.limitsUploads.Store(total.uploadSize > totalUploadLimit || m.limitsUploads.Load() && total.uploadSize > totalUploadLimit/8)
	if m.totalSize.Store(int64(total.totalSize)); total.totalSize <= sizeLimit {
		return
	}
	sourceSizes := map[netip.Addr]int{}
	for _, c := range candidates {
		sourceSizes[c.getSourceKey()] += c.size
	}
	for index, c := range candidates {
		candidates[index].weight = float64(sourceSizes[c.getSourceKey()]) * (stallCheckInterval + c.measureIdleTime()).Seconds()
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(cmp.Compare(b.weight, a.weight), b.size-a.size) })
	for _, victim := range candidates {
		if victim.closeForBuffers(); total.totalSize-victim.size <= sizeLimit {
			return
		}
		total.totalSize -= victim.size
	}
}

// measureBuffers returns the previous result for a session that is in a step. Only monitorStalls may call it.
func (r *relay) measureBuffers() bufferSizes {
	if !r.mutex.TryLock() {
		return r.bufferSizes
	}
	defer r.mutex.Unlock()
	size := r.machine.GetBufferedSize() + r.socket.queue.getSize()
	for _, l := range r.legs {
		if size += l.withheldSize; l.lease != nil {
			size += l.lease.GetBufferedSize()
		}
	}
	if adapter, ok := r.attacker.(protocol.Buffered); ok {
		size += adapter.GetBufferedSize()
	}
	r.bufferSizes = bufferSizes{totalSize: size, uploadSize: r.machine.GetPendingUploadSize()}
	return r.bufferSizes
}

// closeForBuffers sends no notice, for which it would have to keep the output before it.
func (r *relay) closeForBuffers() {
	r.server.metrics.rejections.Increment("evicted")
	go r.abortSession(errBufferLimit)
}

// waitForUploadTurn follows the submission of input.
func (r *relay) waitForUploadTurn(input protocol.Message) {
	if !input.Has(protocol.Opaque) || len(input.Data) < minUploadSize || !r.server.buffers.limitsUploads.Load() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isExpired := false
	isAhead := func() bool {
		return !isExpired && r.machine.GetPendingUploadSize() > reducedUploadLimit && !(*effects)(r).HasBacklog(input.Channel)
	}
	if !isAhead() {
		return
	}
	defer time.AfterFunc(uploadPauseTimeout, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		isExpired = true
		r.progress.Broadcast()
	}).Stop()
	r.pauseReaderLocked(isAhead)
}
