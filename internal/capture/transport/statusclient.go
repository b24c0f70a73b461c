package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"os"
	"slices"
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
	conn, status, err := NewStatusClient(ctx, tlsConfig).requestStatus(node, request)
	if err == nil {
		conn.Close()
	}
	return status, err
}

// SendStatus answers request.
func (c *Conn) SendStatus(request Request, status Status) error {
	if !request.AcceptsPages {
		return c.SendJSON(status)
	}
	status.Releases = slices.Clone(status.Releases)
	sets := status.listSets()
	pages, pageCount := make([][]record.BatchSet, len(sets)), 0
	for setIndex, set := range sets {
		pages[setIndex] = set.SplitPages(PageRangeLimit)
		pageCount = max(pageCount, len(pages[setIndex]))
	}
	for index := range pageCount {
		for setIndex, set := range sets {
			if *set = (record.BatchSet{}); index < len(pages[setIndex]) {
				*set = pages[setIndex][index]
			}
		}
		status.HasMore = index < pageCount-1
		if err := c.SendJSON(status); err != nil {
			return err
		}
	}
	return nil
}

func (s *Status) listSets() []*record.BatchSet {
	sets := []*record.BatchSet{&s.Held, &s.Released, &s.Expired}
	for index := range s.Releases {
		sets = append(sets, &s.Releases[index])
	}
	return sets
}

// readStatus closes the connection after an error. timeout applies to each page.
func (c *Conn) readStatus(timeout time.Duration) (status Status, err error) {
	c.SetReadTimeout(timeout)
	for err = c.ReadJSON(&status); err == nil && status.HasMore; {
		var page Status
		c.SetReadTimeout(timeout)
		err = c.ReadJSON(&page)
		status.addPage(page)
	}
	if err != nil {
		c.Close()
	}
	return status, err
}

// addPage keeps the first page's counters, so that a loss between pages shows in the next status.
func (s *Status) addPage(page Status) {
	s.Held.AddSet(page.Held)
	s.Released.AddSet(page.Released)
	s.Expired.AddSet(page.Expired)
	s.Releases.AddHistory(page.Releases)
	s.HasMore = page.HasMore
}

func (c *Conn) exchangeStatus(node config.Node, request Request, timeout time.Duration) (Status, error) {
	_ = c.socket.SetWriteDeadline(time.Now().Add(timeout))
	_ = c.sendRequest(node, request) // The read reports a failed connection.
	return c.readStatus(timeout)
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

// requestStatus repeats request for each page of its Batches.
func (c *StatusClient) requestStatus(node config.Node, request Request) (*Conn, Status, error) {
	pages := request.Batches.SplitPages(PageRangeLimit)
	request.Batches, request.AcceptsPages = pages[0], true
	conn, status, err := c.requestFirstPage(node, request)
	for index := 1; err == nil && index < len(pages); index++ {
		var page Status
		request.Batches = pages[index]
		page, err = conn.exchangeStatus(node, request, statusTimeout)
		status.addPage(page)
	}
	if err != nil {
		return nil, Status{}, err
	}
	return conn, status, nil
}

func (c *StatusClient) requestFirstPage(node config.Node, request Request) (*Conn, Status, error) {
	if idle, ok := c.idle.LoadAndDelete(node); ok {
		conn := idle.(*idleConn).Conn
		// A node that has restarted gets a new connection. A silent one does not.
		status, err := conn.exchangeStatus(node, request, connectTimeout)
		if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return conn, status, err
		}
	}
	conn, err := Dial(c.ctx, c.tls, node, request)
	if err != nil {
		return nil, Status{}, err
	}
	status, err := conn.readStatus(statusTimeout)
	return conn, status, err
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
