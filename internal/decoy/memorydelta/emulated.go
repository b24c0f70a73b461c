package memorydelta

import (
	"hash/fnv"
	"maps"
	"math"

	"decoysplice/internal/protocol"
)

// EmulatedMemory is the memory of one session of an emulator. It implements decoy.State and decoy.QuotaState.
type EmulatedMemory struct {
	*State
	contents       overlay
	remainingBytes uint64
	addsRendering  bool
}

// NewEmulatedMemory does not modify initial, which sessions can share.
func NewEmulatedMemory(initial Areas, binding protocol.Binding) *EmulatedMemory {
	m := &EmulatedMemory{contents: overlay{initial: initial}, remainingBytes: math.MaxUint64, addsRendering: binding.HasExternalMachines}
	m.State = NewState(m)
	return m
}

// GetArea returns nil for an unknown name. The caller does not modify the result.
func (m *EmulatedMemory) GetArea(name string) []byte { return m.contents.getArea(name) }

// ReadAreas implements Device.
func (m *EmulatedMemory) ReadAreas() Areas {
	if m.contents.written == nil {
		return m.contents.initial
	}
	areas := maps.Clone(m.contents.initial)
	maps.Copy(areas, m.contents.written)
	return areas
}

// WriteArea implements Device.
func (m *EmulatedMemory) WriteArea(name string, offset int, data []byte) {
	_ = m.contents.writeRange(Range{name, offset, data}) // the range is within the area
}

// SetQuota implements decoy.QuotaState.
func (m *EmulatedMemory) SetQuota(remainingBytes uint64) { m.remainingBytes = remainingBytes }

// CommitWrite makes change, which is within its area, and returns its delta. It has no effect if that exceeds the quota.
func (m *EmulatedMemory) CommitWrite(change Range, rendering protocol.Rendering) (delta protocol.Message, isWithinQuota bool) {
	operations, fingerprint := change.encode(), fnv.New64a()
	fingerprint.Write(operations)
	if m.addsRendering {
		operations = rendering.Prepend(operations)
	}
	delta = protocol.NewDelta(protocol.Delta{Operations: operations})
	delta.Flags = protocol.Persistent
	protocol.SetFingerprint(&delta, fingerprint.Sum64())
	if uint64(len(delta.Data)) > m.remainingBytes {
		return protocol.Message{}, false
	}
	m.remainingBytes -= uint64(len(delta.Data))
	m.WriteArea(change.Area, change.Offset, change.Data)
	// A primary is not sent its own deltas, and a vote can make it a follower. The proxy compares the emitted ones.
	_ = m.expected.writeRange(change)
	return delta, true
}
