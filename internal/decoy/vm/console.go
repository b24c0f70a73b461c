package vm

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// consoleTailSize also bounds a logged line.
	consoleTailSize = 2048
	// A guest can log consoleLineBurst lines, and then one in each consoleLineInterval.
	consoleLineBurst, consoleLineInterval = 50, 10 * time.Second
)

// console takes the output of QEMU and its guest, whose amount and content an
// attacker can choose. It is safe for concurrent use.
type console struct {
	hostName string
	limiter  *rate.Limiter
	messages map[string]awaitedMessage

	mutex      sync.Mutex
	tail, line []byte
}

type awaitedMessage struct {
	seen     context.Context
	markSeen context.CancelFunc
}

func newConsole(hostName string) *console {
	c := &console{hostName: hostName, limiter: rate.NewLimiter(rate.Every(consoleLineInterval), consoleLineBurst), messages: map[string]awaitedMessage{}}
	for _, text := range []string{BootMessage, ReadyMessage} {
		seen, markSeen := context.WithCancel(context.Background())
		c.messages[text] = awaitedMessage{seen: seen, markSeen: markSeen}
	}
	return c
}

func (c *console) Write(output []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tail = appendBounded(c.tail, output)
	for part := range bytes.Lines(output) {
		c.line = appendBounded(c.line, part)
		if bytes.HasSuffix(part, []byte("\n")) {
			c.handleLine(string(bytes.TrimSpace(c.line)))
			c.line = nil
		}
	}
	return len(output), nil
}

func appendBounded(buffer, suffix []byte) []byte {
	buffer = append(buffer, suffix...)
	return buffer[max(len(buffer)-consoleTailSize, 0):]
}

func (c *console) handleLine(line string) {
	if message, isAwaited := c.messages[line]; isAwaited {
		message.markSeen()
		return
	}
	isAllowed := line != "" && c.limiter.Allow()
	if isAllowed {
		slog.Info("guest console", "host", c.hostName, "line", line)
	}
}

func (c *console) getTail() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return string(c.tail)
}
