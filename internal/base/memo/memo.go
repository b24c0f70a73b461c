// Package memo caches the results of pure functions of a command. Bots send the
// same few commands, and parsing or matching one costs far more than hashing it.
package memo

import (
	"hash/maphash"
	"strings"
	"sync/atomic"
)

// A Table keeps at most slotCount keys of up to maxKeySize bytes.
const slotCount, maxKeySize = 1 << 11, 1 << 10

var seed = maphash.MakeSeed()

// Table is a direct-mapped cache, so a miss costs no search or eviction. The zero
// value is ready for concurrent use.
type Table[V any] struct {
	slots [slotCount]atomic.Pointer[entry[V]]
}

type entry[V any] struct {
	key   string
	value V
}

// Get returns compute(key), which must be the same in each call and must not be modified.
func (t *Table[V]) Get(key string, compute func(key string) V) V {
	if len(key) > maxKeySize {
		return compute(key)
	}
	slot := &t.slots[maphash.String(seed, key)%slotCount]
	if cached := slot.Load(); cached != nil && cached.key == key {
		return cached.value
	}
	added := &entry[V]{key: strings.Clone(key), value: compute(key)}
	slot.Store(added)
	return added.value
}
