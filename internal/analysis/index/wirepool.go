package index

import (
	"bytes"
	"sync"
)

// wireSizeStep is the difference between the capacities of two neighboring pools.
const wireSizeStep = 4 << 10

// wirePools spares the garbage collector the wire bytes, which are nearly all of an upload.
var wirePools [64]sync.Pool

// findWirePool returns nil for a size that is not pooled.
func findWirePool(size int) (pool *sync.Pool, capacity int) {
	if index := size / wireSizeStep; index > 0 && index < len(wirePools) {
		return &wirePools[index], (index + 1) * wireSizeStep
	}
	return nil, 0
}

// copyWire returns a copy of payload, which its owner may pass to releaseWire.
func copyWire(payload []byte) []byte {
	pool, capacity := findWirePool(len(payload))
	if pool == nil {
		return bytes.Clone(payload)
	}
	if buffer, isPooled := pool.Get().(*[]byte); isPooled {
		return append((*buffer)[:0], payload...)
	}
	return append(make([]byte, 0, capacity), payload...)
}

func releaseWire(payload []byte) {
	if pool, _ := findWirePool(len(payload)); pool != nil {
		pool.Put(&payload)
	}
}
