package shell

import (
	"bytes"
	"cmp"
	"time"
	"unicode/utf8"

	"decoysplice/internal/protocol"
)

// Readline inserts all available text before it redraws. Once a line reaches the right edge, its echo
// depends on where those batches end. An emulator redraws after each input, so a replay must not join two.

// maxKeyBatchSize is the largest write that a pty passes on in one piece.
const maxKeyBatchSize = 2048

// isBatchEnd reports whether an input must end before key, which it would have at index. It splits no character.
func isBatchEnd(index int, key byte) bool {
	return index == maxKeyBatchSize || index > maxKeyBatchSize-utf8.UTFMax && utf8.RuneStart(key)
}

// redrawState tracks whether readline has drawn the keys of the current line.
type redrawState struct {
	// keyCount is the number of bytes that were sent since the prompt.
	keyCount int
	// pendingSize is the least output that the text among them has yet to cause.
	pendingSize int
	// hasControlKey is set by an input whose echo has an unknown size, until the output has paused.
	hasControlKey bool
	// isResized is set from a new size until the next key.
	isResized bool
	// isUnpaced is set by a paste, which is drawn at its end, and once an echo has failed to arrive.
	isUnpaced bool
}

// reachesEdge errs toward true, since it counts the escape sequences of the prompt and of keys.
func (t *terminal) reachesEdge(keys []byte) bool {
	const scrollMargin = 3 // A dumb terminal scrolls before its last columns.
	return len(t.prompt)+t.redraw.keyCount+len(keys)+scrollMargin >= int(cmp.Or(uint16(t.size.Columns), 80))
}

// trackRedraw is given the keys that a prompt reads.
func (t *terminal) trackRedraw(keys []byte) {
	switch r := &t.redraw; {
	case bytes.ContainsFunc(keys, isUnprintable):
		r.hasControlKey, r.isUnpaced = true, r.isUnpaced || bytes.Contains(keys, []byte(pasteStart))
	case t.reachesEdge(keys): // A scrolled line shows only its end.
		r.pendingSize += min(len(keys), 1)
	default:
		r.pendingSize += len(keys)
	}
	t.redraw.keyCount, t.redraw.isResized = t.redraw.keyCount+len(keys), false
}

// trackResize expects the redraw with which a prompt answers another size.
func (t *terminal) trackResize(size Size) {
	if size != t.size && t.isAtPrompt() {
		t.redraw.pendingSize, t.redraw.hasControlKey, t.redraw.isResized = t.redraw.pendingSize+1, true, true
	}
	t.size = size
}

// mayJoinBatch reports whether input could change the echo of the inputs before it.
func (d *delimiter) mayJoinBatch(input protocol.Message) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	t := d.terminals[input.Channel]
	if t == nil || !t.isAtPrompt() || !t.usesReadline() || t.redraw.isUnpaced {
		return false
	}
	isText := input.Kind == KindData && len(input.Data) > 0 && !IsControlKey(rune(input.Data[0]))
	return input.Kind == KindResize || t.redraw.isResized || isText && t.reachesEdge(input.Data)
}

// writeBeforeKeys writes inputs, and returns once readline would draw next, a replayed input, by itself.
func (d *delimiter) writeBeforeKeys(inputs []protocol.Message, next protocol.Message) (err error) {
	if len(inputs) > 0 {
		err = d.conn.Write(d.processInputs(inputs)...)
	}
	if !d.mayJoinBatch(next) {
		return err
	}
	for timeout := d.getRedrawTimeout(next.Channel); timeout > 0 && err == nil; timeout = d.getRedrawTimeout(next.Channel) {
		err = d.waitForEvent(d.outputProcessed, timeout)
	}
	return err
}

func (d *delimiter) getRedrawTimeout(channel uint32) (timeout time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	t := d.terminals[channel]
	if t == nil {
		return 0
	}
	r, remainingTime := &t.redraw, echoTimeout-time.Since(d.keyTime)
	switch outputTime := t.deadline.Add(-promptTimeout); {
	case r.pendingSize > 0:
		timeout, r.isUnpaced = remainingTime, remainingTime <= 0
	case r.hasControlKey:
		timeout = min(readlineDelay-min(time.Since(d.keyTime), time.Since(outputTime)), remainingTime)
		r.hasControlKey = timeout > 0
	}
	return timeout
}
