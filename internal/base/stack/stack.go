// Package stack sizes the stacks of short-lived goroutines.
package stack

// frameSize makes the runtime allocate 16 KiB, the largest stack that it caches.
const frameSize = 10 << 10

// Grow enlarges the stack of a goroutine that has just started and will make deep
// calls. The runtime would otherwise double it several times, and adjust every
// frame each time. A garbage collection shrinks a stack that is no longer used.
func Grow() { reserveFrame(-1) }

// reserveFrame needs its frame for any index, and does not clear it for a negative one.
//
//go:noinline
func reserveFrame(index int) byte {
	if index < 0 {
		return 0
	}
	var frame [frameSize]byte
	frame[index/2] = 1
	return frame[index]
}
