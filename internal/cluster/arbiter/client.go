package arbiter

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"decoysplice/internal/cluster/commit"
)

const (
	// queueLength holds the requests of a round. The rest are dropped, and repeated in the next.
	queueLength = 1024
	// replyTimeout replaces a connection, whose retransmissions may have backed off during a partition.
	replyTimeout = 2 * time.Second
	idleTimeout  = 30 * time.Second
)

// DialFunc connects to an arbiter. The connection may end with ctx.
type DialFunc func(ctx context.Context, arbiterName string) (net.Conn, error)

type call struct {
	request     commit.Message
	handleReply func(arbiterName string, reply commit.Message)
}

// Client connects on demand. It is safe for concurrent use.
type Client struct {
	ctx    context.Context
	dial   DialFunc
	mutex  sync.Mutex
	queues map[string]chan call
}

// NewClient returns a client whose connections end with ctx.
func NewClient(ctx context.Context, dial DialFunc) *Client {
	return &Client{ctx: ctx, dial: dial, queues: map[string]chan call{}}
}

// Ask does not block. It calls handleReply on another goroutine, unless the request or its reply is lost.
func (c *Client) Ask(arbiterName string, request commit.Message, handleReply func(arbiterName string, reply commit.Message)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := c.queues[arbiterName]
	if queue == nil {
		queue = make(chan call, queueLength)
		c.queues[arbiterName] = queue
		go func() {
			err := c.serveQueue(arbiterName, queue)
			slog.Debug("the connection to an arbiter has ended", "arbiter", arbiterName, "error", err)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			delete(c.queues, arbiterName)
		}()
	}
	select {
	case queue <- call{request, handleReply}:
	default:
	}
}

func (c *Client) serveQueue(arbiterName string, queue <-chan call) error {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	timeout := time.AfterFunc(replyTimeout, cancel)
	defer timeout.Stop()
	conn, err := c.dial(ctx, arbiterName)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	for input := bufio.NewReader(conn); ; {
		timeout.Reset(idleTimeout)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case first := <-queue:
			calls := []call{first}
			for range len(queue) {
				calls = append(calls, <-queue)
			}
			timeout.Reset(replyTimeout)
			if err := runCalls(arbiterName, conn, input, calls); err != nil {
				return err
			}
		}
	}
}

// runCalls writes all requests before it reads, which the socket's buffers allow for queueLength.
func runCalls(arbiterName string, conn net.Conn, input *bufio.Reader, calls []call) error {
	requests := make([]commit.Message, len(calls))
	for index, queued := range calls {
		requests[index] = queued.request
	}
	if err := binary.Write(conn, binary.LittleEndian, requests); err != nil {
		return err
	}
	for _, sent := range calls {
		var reply commit.Message
		if err := binary.Read(input, binary.LittleEndian, &reply); err != nil {
			return err
		}
		if reply.Ballot != sent.request.Ballot {
			return fmt.Errorf("the reply is about ballot %d, expected %d", reply.Ballot, sent.request.Ballot)
		}
		sent.handleReply(arbiterName, reply)
	}
	return nil
}
