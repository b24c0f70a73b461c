package shell

import (
	"bytes"
	"net"
	"time"

	"decoysplice/internal/protocol"
)

// An emulator handles each key before the next. On a pty, a signal key discards the keys
// that the shell has not read and misses a program that has not started, and bash loses
// the keys and signals that arrive while it handles SIGINT. So a replay must pace them.

const (
	// ignoredSignalKeys are Ctrl-Z and Ctrl-\, which a shell does not answer with a prompt.
	ignoredSignalKeys = "\x1a\x1c"
	signalKeys        = "\x03" + ignoredSignalKeys
	// maxIgnoredSignalCount is the ignoredSignalCount from which ignoredSignalKeys are treated as binary data.
	maxIgnoredSignalCount = 4
	// interruptDelay is the least time from another key to a signal key.
	interruptDelay = 50 * time.Millisecond
	// echoTimeout bounds the wait of a signal key for the echo of the keys before it.
	echoTimeout = time.Second
	// readlineDelay is the least time from readline's output to a signal key, since
	// readline defers a signal that precedes its read. It is below a key's repeat interval.
	readlineDelay = 20 * time.Millisecond
	// heldKeyDelay replaces readlineDelay after heldKeyCount consecutive Ctrl-C, so that their replay fits in a hold.
	heldKeyDelay = 2 * time.Millisecond
	heldKeyCount = 64
	// Keys wait for the prompt that answers Ctrl-C for readlineInterruptTimeout if readline
	// received it, and otherwise for programInterruptTimeout.
	readlineInterruptTimeout = time.Second
	programInterruptTimeout  = 250 * time.Millisecond
)

// HasSignalKey reports whether keys contains Ctrl-C, Ctrl-Z or Ctrl-\.
func HasSignalKey(keys []byte) bool { return bytes.ContainsAny(keys, signalKeys) }

// Write delays signal keys and the keys that follow Ctrl-C. At a prompt, it sends each
// signal key as a message of its own. A barrier waits until readline has accepted the submitted lines.
func (d *delimiter) Write(inputs ...protocol.Message) error {
	start := 0
	for index, input := range inputs {
		if input.Kind == protocol.KindBarrier {
			if err := d.writeUntilAccepted(inputs[start:index]); err != nil {
				return err
			}
			start = index
		}
		if _, isReplayed := protocol.GetOriginalTime(input); isReplayed && (input.Has(protocol.Interactive) || input.Kind == KindResize) {
			if err := d.writeBeforeKeys(inputs[start:index], input); err != nil {
				return err
			}
			start = index
		}
		if !input.Has(protocol.Interactive) {
			continue
		}
		if !d.needsPacing(input) {
			d.keyTime = time.Now()
			continue
		}
		if err := d.conn.Write(d.processInputs(inputs[start:index])...); err != nil {
			return err
		}
		if err := d.writePacedKeys(input); err != nil {
			return err
		}
		start = index + 1
	}
	return d.conn.Write(d.processInputs(inputs[start:])...)
}

// writeUntilAccepted writes inputs and waits for the echo of each submitted line. A shell
// whose Enter key is still in the pty's buffer is blocked, so a barrier would not wait for it.
func (d *delimiter) writeUntilAccepted(inputs []protocol.Message) (err error) {
	if len(inputs) > 0 {
		err = d.conn.Write(d.processInputs(inputs)...)
	}
	for deadline := d.keyTime.Add(echoTimeout); err == nil && time.Now().Before(deadline) && d.hasUnacceptedLine(); {
		err = d.waitForEvent(d.outputProcessed, time.Until(deadline))
	}
	return err
}

func (d *delimiter) hasUnacceptedLine() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, t := range d.terminals {
		if t.phase >= phaseEditing && t.isSubmitted && t.usesReadline() {
			return true
		}
	}
	return false
}

func (d *delimiter) needsPacing(input protocol.Message) bool {
	return input.Kind == KindData && (d.hasPacedKey(input.Channel, input.Data) || d.getInterruptTimeout(input.Channel) > 0)
}

func (d *delimiter) hasPacedKey(channel uint32, keys []byte) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	terminal := d.terminals[channel]
	return terminal != nil && terminal.findPacedKey(keys) >= 0
}

func (d *delimiter) writePacedKeys(input protocol.Message) error {
	for keys := input.Data; len(keys) > 0; keys = keys[len(input.Data):] {
		for timeout := d.getInterruptTimeout(input.Channel); timeout > 0; timeout = d.getInterruptTimeout(input.Channel) {
			if err := d.waitForEvent(d.outputProcessed, timeout); err != nil {
				return err
			}
		}
		if err := d.waitForEcho(input.Channel, keys); err != nil {
			return err
		}
		if err := d.waitForEvent(nil, d.getSignalDelay(input.Channel, keys)); err != nil {
			return err
		}
		if input.Data = d.takeNextKeys(input.Channel, keys); len(bytes.Trim(input.Data, signalKeys)) > 0 {
			d.keyTime = time.Now()
		}
		if err := d.conn.Write(d.processInputs([]protocol.Message{input})...); err != nil {
			return err
		}
	}
	return nil
}

// waitForEcho starts the interruptDelay of a signal key among keys once readline has read the earlier keys.
func (d *delimiter) waitForEcho(channel uint32, keys []byte) error {
	deadline := d.keyTime.Add(echoTimeout)
	for d.hasPacedKey(channel, keys) && d.isEchoPending(channel) && time.Now().Before(deadline) {
		if err := d.waitForEvent(d.outputProcessed, time.Until(deadline)); err != nil {
			return err
		}
		if time.Now().Before(deadline) {
			d.keyTime = time.Now()
		}
	}
	return nil
}

func (d *delimiter) isEchoPending(channel uint32) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	t := d.terminals[channel]
	return t != nil && t.phase >= phaseEditing && t.usesReadline() && !t.isInterrupted && (t.isSubmitted || t.hasUnechoedKey)
}

func (d *delimiter) waitForEvent(event <-chan struct{}, timeout time.Duration) error {
	select {
	case <-d.closed:
		return net.ErrClosed
	case <-event:
	case <-time.After(timeout):
	}
	return nil
}

func (d *delimiter) wakeWriter() {
	select {
	case d.outputProcessed <- struct{}{}:
	default:
	}
}

// getInterruptTimeout returns how much longer the keys of channel wait for a prompt.
func (d *delimiter) getInterruptTimeout(channel uint32) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if terminal := d.terminals[channel]; terminal != nil && terminal.isInterrupted {
		return time.Until(terminal.interruptDeadline)
	}
	return 0
}

// getSignalDelay returns how long keys must wait because of a signal key among them.
func (d *delimiter) getSignalDelay(channel uint32, keys []byte) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	terminal, delay := d.terminals[channel], interruptDelay-time.Since(d.keyTime)
	switch index := terminal.findPacedKey(keys); {
	case terminal == nil, index < 0, index > 0 && terminal.isAtPrompt():
		return 0
	case terminal.isAtPrompt():
		outputTime := terminal.deadline.Add(-promptTimeout)
		if terminal.interruptCount >= heldKeyCount {
			return max(delay, heldKeyDelay-time.Since(outputTime))
		}
		return max(delay, readlineDelay-time.Since(outputTime))
	case terminal.isInterrupted && keys[0] != keyInterrupt: // The program may read binary data.
		return 0
	default:
		return delay
	}
}

// takeNextKeys returns the prefix of keys that forms the next message, and sets the deadline for its Ctrl-C.
func (d *delimiter) takeNextKeys(channel uint32, keys []byte) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	terminal := d.terminals[channel]
	if terminal == nil || terminal.isInterrupted {
		return keys
	}
	timeout := programInterruptTimeout
	if index := terminal.findPacedKey(keys); index >= 0 && terminal.isAtPrompt() {
		if keys = keys[:max(index, 1)]; terminal.usesReadline() {
			timeout = readlineInterruptTimeout
		}
	}
	terminal.interruptDeadline = time.Now().Add(timeout)
	return keys
}

// findPacedKey returns the index of the first signal key in keys that must be paced, or -1.
func (t *terminal) findPacedKey(keys []byte) int {
	if t.ignoredSignalCount >= maxIgnoredSignalCount {
		return bytes.IndexByte(keys, keyInterrupt)
	}
	return bytes.IndexAny(keys, signalKeys)
}

// countSignalKeys is given the keys of each message that is sent.
func (t *terminal) countSignalKeys(keys []byte) {
	if t.interruptCount++; string(keys) != "\x03" {
		t.interruptCount = 0
	}
	if bytes.ContainsAny(keys, ignoredSignalKeys) {
		if t.ignoredSignalCount++; t.hasUnechoedKey { // Each further key would wait for echoTimeout.
			t.ignoredSignalCount = maxIgnoredSignalCount
		}
	}
}

// isAtPrompt reports whether a prompt reads the next key.
func (t *terminal) isAtPrompt() bool {
	return t.phase == phaseEditing && !t.isSubmitted && !t.isInterrupted
}

// usesReadline is false after an unmarked prompt on a terminal that has marks.
func (t *terminal) usesReadline() bool { return t.isMarked || !t.hasMarks }
