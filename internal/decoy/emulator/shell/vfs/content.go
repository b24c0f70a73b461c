package vfs

import (
	"crypto/sha256"
	"hash"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/undo"
	"decoysplice/internal/decoy/statedelta"
)

// Limits on the memory that holds file contents.
const (
	// reservedSize is available to each session whatever the others use.
	reservedSize = 512 << 10
	// sharedSizeLimit is for all sessions of the process, beyond their reservations.
	sharedSizeLimit = 256 << 20
	// A session above largeSessionSize may use only the first half of the shared
	// memory, so that large uploads do not displace small ones.
	largeSessionSize = 8 << 20
	sessionSizeLimit = 64 << 20
	// prefixSize is how much stays readable of a file that exceeds a limit.
	prefixSize = 32 << 10
)

var sharedSize atomic.Int64

// quota counts the memory of one session.
type quota struct{ size int64 }

// resize returns the resulting use of shared memory.
func (q *quota) resize(size int64) int64 {
	delta := max(size-reservedSize, 0) - max(q.size-reservedSize, 0)
	q.size = size
	return sharedSize.Add(delta)
}

func (q *quota) reserve(size int) bool {
	previousSize, limit := q.size, int64(sharedSizeLimit)
	sharedUse := q.resize(q.size + int64(size))
	if q.size > largeSessionSize {
		limit /= 2
	}
	if q.size > reservedSize && (sharedUse > limit || q.size > sessionSizeLimit) {
		q.resize(previousSize)
		return false
	}
	return true
}

func differsInReplay(data text.Text) bool { return data.DependsOnTime() || data.HasField(text.Random) }

// Summary is what sha256sum and wc need to know about a stream.
type Summary struct {
	Digest    hash.Hash
	Size      int64
	LineCount int64

	checksum                   uint32
	hasFields, differsInReplay bool
}

// NewSummary returns the summary of an empty stream.
func NewSummary() *Summary { return &Summary{Digest: sha256.New()} }

// Append extends the stream with data.
func (s *Summary) Append(data text.Text) {
	s.Digest.Write(data.GetBytes())
	s.Size, s.checksum = s.Size+int64(data.Len()), statedelta.UpdateChecksum(s.checksum, data.GetBytes())
	s.hasFields, s.differsInReplay = s.hasFields || len(data.Fields) > 0, s.differsInReplay || differsInReplay(data)
	s.LineCount += int64(strings.Count(data.Data, "\n"))
}

func (s *Summary) clone() *Summary {
	if s == nil {
		return nil
	}
	digest, err := s.Digest.(hash.Cloner).Clone()
	if err != nil {
		return nil
	}
	cloned := *s
	cloned.Digest = digest
	return &cloned
}

type chunk struct {
	offset int64
	text.Text
}

func (c chunk) getEnd() int64 { return c.offset + int64(c.Len()) }

// content holds a prefix of a file: all of it while the quota allows. Once it does not, or
// exceeds statedelta.InlineSizeLimit, summary describes the whole file for as long as writes only append.
type content struct {
	chunks  []chunk
	summary *Summary
	// isInexact is set if a replay may write other bytes, although no field says so.
	isInexact bool
	scanned   chunkScan
}

// chunkScan describes the first count chunks, so that an append does not read them again.
type chunkScan struct {
	count                      int
	checksum                   uint32
	hasFields, differsInReplay bool
}

func (c *content) scanChunks() chunkScan {
	s := &c.scanned
	for _, stored := range c.chunks[s.count:] {
		s.checksum = statedelta.UpdateChecksum(s.checksum, stored.GetBytes())
		s.hasFields, s.differsInReplay = s.hasFields || len(stored.Fields) > 0, s.differsInReplay || differsInReplay(stored.Text)
	}
	s.count = len(c.chunks)
	return *s
}

func (c *content) differsInReplay() bool { return c.isInexact || c.scanChunks().differsInReplay }

func (c *content) getStoredSize() int64 {
	if len(c.chunks) == 0 {
		return 0
	}
	return c.chunks[len(c.chunks)-1].getEnd()
}

// findChunk returns the index of the first chunk that ends after offset.
func (c *content) findChunk(offset int64) int {
	return sort.Search(len(c.chunks), func(index int) bool { return c.chunks[index].getEnd() > offset })
}

// dropChunks frees the chunks that end after offset.
func (c *content) dropChunks(q *quota, offset int64) {
	index := c.findChunk(offset)
	for _, dropped := range c.chunks[index:] {
		q.resize(q.size - int64(dropped.EstimateMemory()))
	}
	c.chunks, c.scanned = slices.Clone(c.chunks[:index]), chunkScan{}
}

// appendData adds data, which it retains, to a file of fileSize bytes.
func (c *content) appendData(q *quota, fileSize int64, data text.Text) {
	if c.getStoredSize() == fileSize {
		fits := q.reserve(data.EstimateMemory())
		if c.summary == nil && (!fits || fileSize <= statedelta.InlineSizeLimit && fileSize+int64(data.Len()) > statedelta.InlineSizeLimit) {
			c.summary = NewSummary()
			for _, stored := range c.chunks {
				c.summary.Append(stored.Text)
			}
		}
		if fits {
			c.chunks = append(c.chunks, chunk{fileSize, data})
		} else {
			c.dropChunks(q, prefixSize)
		}
	}
	if c.summary != nil {
		c.summary.Append(data)
	}
}

// copyFrom shares the chunks of source with c, which is empty, or only their prefix if the quota lacks room.
func (c *content) copyFrom(q *quota, source *content) {
	c.summary, c.isInexact = source.summary.clone(), source.isInexact
	for _, stored := range source.chunks {
		if !q.reserve(stored.EstimateMemory()) {
			c.dropChunks(q, prefixSize)
			return
		}
		c.chunks = append(c.chunks, stored)
	}
}

// overwriteData replaces stored bytes. The chunks that it touches lose their fields.
func (c *content) overwriteData(q *quota, changes *undo.Log, offset int64, data string) {
	c.summary, c.scanned = nil, chunkScan{}
	for index := c.findChunk(offset); index < len(c.chunks) && data != ""; index++ {
		stored := &c.chunks[index]
		undo.SaveValue(changes, stored)
		c.isInexact = c.isInexact || len(stored.Fields) > 0
		changes.MemorySize += stored.Len()
		buffer := []byte(stored.Data)
		size := copy(buffer[offset-stored.offset:], data)
		replacement := text.New(string(buffer))
		q.resize(q.size + int64(replacement.EstimateMemory()-stored.EstimateMemory()))
		stored.Text, offset, data = replacement, offset+int64(size), data[size:]
	}
}

// readRange returns the stored bytes in [start, end).
func (c *content) readRange(start, end int64) text.Text {
	var parts []text.Text
	for _, stored := range c.chunks[c.findChunk(start):] {
		if stored.offset >= end {
			break
		}
		parts = append(parts, stored.Slice(int(max(start-stored.offset, 0)), int(min(end, stored.getEnd())-stored.offset)))
	}
	return text.Concat(parts...)
}
