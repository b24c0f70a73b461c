package pressure

import (
	"container/list"
	"context"
	"net/netip"
	"slices"
)

// backlogLimit is the number of waiting connections from which a source can have only one.
const backlogLimit = 4096

// backlog holds waiting connections. It serves the newest first, whose client is the least likely
// to give up, but a source that has been served waits for all others.
type backlog struct {
	// turns has a *sourceQueue for each key of sources, the next at the front.
	turns   list.List
	sources map[netip.Addr]*list.Element
	count   int
}

type sourceQueue struct {
	address netip.Addr
	waiters []waiter
}

type waiter struct {
	ctx      context.Context
	admitted chan struct{}
}

func (b *backlog) addWaiter(address netip.Addr, added waiter) (isAdded bool) {
	element := b.sources[address]
	if b.count >= backlogLimit && element != nil || len(b.sources) >= backlogLimit {
		return false
	}
	if element == nil {
		if element = b.turns.PushFront(&sourceQueue{address: address}); b.sources == nil {
			b.sources = map[netip.Addr]*list.Element{}
		}
		b.sources[address] = element
	}
	queue := element.Value.(*sourceQueue)
	queue.waiters = append(queue.waiters, added)
	b.count++
	return true
}

// admitNext requires a waiter.
func (b *backlog) admitNext() {
	element := b.turns.Front()
	queue := element.Value.(*sourceQueue)
	lastIndex := len(queue.waiters) - 1
	close(queue.waiters[lastIndex].admitted)
	b.turns.MoveToBack(element)
	b.replaceWaiters(element, slices.Delete(queue.waiters, lastIndex, lastIndex+1))
}

func (b *backlog) removeExpired() {
	for _, element := range b.sources {
		b.replaceWaiters(element, slices.DeleteFunc(element.Value.(*sourceQueue).waiters, func(w waiter) bool { return w.ctx.Err() != nil }))
	}
}

func (b *backlog) replaceWaiters(element *list.Element, waiters []waiter) {
	queue := element.Value.(*sourceQueue)
	b.count -= len(queue.waiters) - len(waiters)
	if queue.waiters = waiters; len(waiters) == 0 {
		delete(b.sources, queue.address)
		b.turns.Remove(element)
	}
}
