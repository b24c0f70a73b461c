package proxy

import (
	"sync"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/wire"
)

// maxUnmatchedSize exceeds what an adapter buffers to return one message.
const maxUnmatchedSize = protocol.MaxDataSize + 128<<10

// plaintextTracker finds the bytes inside TLS that become no input. Readers find
// those of other sessions in the wire records.
type plaintextTracker struct {
	mutex     sync.Mutex
	unmatched wire.UnmatchedBuffer
}

// TrackPlaintext implements wire.PlaintextHost.
func (c *connection) TrackPlaintext(data []byte) {
	c.plaintext.mutex.Lock()
	defer c.plaintext.mutex.Unlock()
	if c.plaintext.unmatched.Len() > maxUnmatchedSize {
		c.recordPlaintext(c.plaintext.unmatched.TakeRest())
	}
	c.plaintext.unmatched.AppendData(data)
}

// matchPlaintext precedes the logging of each input that the adapter has read.
func (c *connection) matchPlaintext(input protocol.Message) {
	c.plaintext.mutex.Lock()
	defer c.plaintext.mutex.Unlock()
	skipped, _ := c.plaintext.unmatched.MatchMessage(input.Data)
	c.recordPlaintext(skipped)
}

func (c *connection) flushPlaintext() {
	c.plaintext.mutex.Lock()
	defer c.plaintext.mutex.Unlock()
	c.recordPlaintext(c.plaintext.unmatched.TakeRest())
}

func (c *connection) recordPlaintext(data []byte) {
	if len(data) > 0 {
		c.Record(event.Plaintext{Data: data})
	}
}
