package sandbox

import (
	"context"
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/fairshare"
)

// descriptorsPerChannel is the six ends of a starting program's pipes, plus a
// third for the sandboxes themselves.
const descriptorsPerChannel = 8

// channelBudget shares the descriptors of this process among sources. Slots do
// not bound them, because any number of connections can attach to one.
type channelBudget struct {
	mutex     sync.Mutex
	freeCount int
	usage     fairshare.Usage
}

var getChannelBudget = sync.OnceValue(func() *channelBudget {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // fails only for an unknown resource
	return &channelBudget{freeCount: int(limit.Cur / descriptorsPerChannel), usage: fairshare.Usage{}}
})

// reserveChannel counts a channel of source until ctx ends. It fails if source
// has as many as are free, so that some always remain for a new source.
func (b *channelBudget) reserveChannel(ctx context.Context, source netip.Addr) (isReserved bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.usage[source] >= b.freeCount {
		return false
	}
	b.usage.AddUnits(source, 1)
	b.freeCount--
	context.AfterFunc(ctx, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.usage.AddUnits(source, -1)
		b.freeCount++
	})
	return true
}
