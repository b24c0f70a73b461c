package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/config"
)

const (
	statusTimeout     = 10 * time.Second
	statusConcurrency = 32
	// idleTimeout is below the time for which a node waits for the next request.
	idleTimeout = 10 * time.Second
)

// StatusReply is a node's Status, or the error that prevented it.
type StatusReply struct {
	Status
	Node config.Node
	Err  error
}

// RequestStatus sends a request that is answered by a Status.
func RequestStatus(ctx context.Context, tlsConfig *tls.Config, node config.Node, request Request) (Status, error) {
	conn, status, err := dialForStatus(ctx, tlsConfig, node, request)
	if err == nil {
		conn.Close()
	}
	return status, err
}

func dialForStatus(ctx context.Context, tlsConfig *tls.Config, node config.Node, request Request) (*Conn, Status, error) {
	conn, err := Dial(ctx, tlsConfig, node, request)
	if err != nil {
		return nil, Status{}, err
	}
	status, err := conn.readStatus(statusTimeout)
	return conn, status, err
}

// readStatus closes the connection after an error.
func (c *Conn) readStatus(timeout time.Duration) (status Status, err error) {
	c.SetReadTimeout(timeout)
	if err = c.ReadJSON(&status); err != nil {
		c.Close()
	}
	return status, err
}

// StatusClient reuses connections, since a TLS handshake costs far more than a
// status. It is safe for concurrent use.
type StatusClient struct {
	ctx  context.Context
	tls  *tls.Config
	idle sync.Map // config.Node to *idleConn
}

// idleConn has a new identity for each period in which its Conn is unused.
type idleConn struct{ *Conn }

// NewStatusClient returns a client whose connections are closed when ctx ends.
func NewStatusClient(ctx context.Context, tlsConfig *tls.Config) *StatusClient {
	return &StatusClient{ctx: ctx, tls: tlsConfig}
}

// CollectStatuses looks up batches on nodes concurrently, and returns one
// reply for each node, in order.
func (c *StatusClient) CollectStatuses(nodes []config.Node, batches record.BatchSet) []StatusReply {
	replies := make([]StatusReply, len(nodes))
	var requests errgroup.Group
	requests.SetLimit(statusConcurrency)
	for index, node := range nodes {
		requests.Go(func() error {
			conn, status, err := c.requestStatus(node, Request{Operation: OperationStatus, Batches: batches})
			if err == nil {
				c.keepIdle(node, conn)
			}
			replies[index] = StatusReply{Status: status, Node: node, Err: err}
			return nil
		})
	}
	_ = requests.Wait() // Errors are in the replies.
	return replies
}

func (c *StatusClient) requestStatus(node config.Node, request Request) (*Conn, Status, error) {
	if idle, ok := c.idle.LoadAndDelete(node); ok {
		conn := idle.(*idleConn).Conn
		_ = conn.socket.SetWriteDeadline(time.Now().Add(connectTimeout))
		_ = conn.sendRequest(node, request) // The read reports a failed connection.
		// A node that has restarted gets a new connection. A silent one does not.
		status, err := conn.readStatus(connectTimeout)
		if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return conn, status, err
		}
	}
	return dialForStatus(c.ctx, c.tls, node, request)
}

func (c *StatusClient) keepIdle(node config.Node, conn *Conn) {
	idle := &idleConn{conn}
	if replaced, ok := c.idle.Swap(node, idle); ok {
		replaced.(*idleConn).Close()
	}
	time.AfterFunc(idleTimeout, func() {
		if c.idle.CompareAndDelete(node, idle) {
			conn.Close()
		}
	})
}
