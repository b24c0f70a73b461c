// Package witness makes a switch, proxy or controller an owner of visits in a deployment
// with two agents. Without one, a proxy could not tell a failed agent from an agent
// that serves the same visit beyond a partition.
package witness

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

var linkTunnel = rpc.Tunnel{Path: "/visits", Roles: []pki.Role{pki.RoleProxy}}

// Handle serves directory on mux until ctx ends.
func Handle(ctx context.Context, mux *http.ServeMux, directory *visit.Directory) {
	linkTunnel.Handle(mux, link.NewConnHandler(ctx, func(context.Context, *link.Control) link.Handler { return proxyHandler{directory} }))
}

// Start is Handle for a directory that is stored in that of node, and follows the settings of member.
func Start(ctx context.Context, mux *http.ServeMux, node config.Node, member *control.Member, metrics *monitor.Monitor) (closeStore func()) {
	directory := visit.NewDirectory(member.GetState().Deployment.ReturnTTL)
	member.Watch(func(state control.State) {
		directory.SetReturnTTL(state.Deployment.ReturnTTL)
		directory.SetEpoch(state.GetOwnersEpoch())
		directory.SetLimits(state.Deployment.VisitStorage)
	})
	directory.RegisterMetrics(metrics, func() bool { return member.GetState().Deployment.IsWitness(node.Name) })
	metrics.AddReadinessCheck(directory.CheckStore)
	closeStore = directory.OpenStore(node.Directory)
	Handle(ctx, mux, directory)
	return closeStore
}

// proxyHandler implements link.Handler.
type proxyHandler struct{ directory *visit.Directory }

func (h proxyHandler) Open(_ context.Context, request link.OpenRequest) (protocol.Conn, error) {
	return h.directory.Join(request.Binding), nil
}

func (proxyHandler) HandleFrame(frame link.Frame) error { return rejectFrame(frame) }

func rejectFrame(frame link.Frame) error {
	return fmt.Errorf("unexpected control frame type %d on a witness's link", frame.Type)
}

// Client keeps a proxy's links to witnesses. It is safe for concurrent use.
type Client struct {
	ctx         context.Context
	getTLS      func(pki.Role) *tls.Config
	gracePeriod time.Duration
	links       sync.Map // netip.AddrPort to *witnessLink
}

// NewClient returns a client whose links end with ctx.
func NewClient(ctx context.Context, getTLS func(pki.Role) *tls.Config, gracePeriod time.Duration) *Client {
	return &Client{ctx: ctx, getTLS: getTLS, gracePeriod: gracePeriod}
}

// Open connects to the node at address if necessary. ctx applies only to the call.
func (c *Client) Open(ctx context.Context, role pki.Role, address netip.AddrPort, request link.OpenRequest) (*link.Leg, error) {
	created := &witnessLink{address: address}
	created.dialed, created.markDialed = context.WithCancel(context.Background())
	stored, exists := c.links.LoadOrStore(address, created)
	if !exists {
		calls := rpc.NewClient(c.getTLS(role))
		dial := func(ctx context.Context, _ bool) (net.Conn, error) {
			return linkTunnel.Open(ctx, calls, address.String())
		}
		go link.Maintain(c.ctx, dial, c.gracePeriod, created)
	}
	current := stored.(*witnessLink)
	select {
	case <-current.dialed.Done():
	case <-ctx.Done():
	}
	client := current.client.Load()
	if client == nil {
		return nil, errors.New("the witness is unreachable")
	}
	return client.Open(ctx, request)
}

// witnessLink implements link.Observer.
type witnessLink struct {
	address netip.AddrPort
	client  atomic.Pointer[link.Client] // nil between incarnations
	// dialed ends with the result of the first dial.
	dialed     context.Context
	markDialed context.CancelFunc
}

func (l *witnessLink) HandleConnect(client *link.Client) {
	l.client.Store(client)
	l.markDialed()
}

func (l *witnessLink) HandleDisconnect(cause error) {
	if l.client.Swap(nil) != nil || l.dialed.Err() == nil {
		slog.Warn("a witness of visits is unreachable", "address", l.address, "cause", cause)
	}
	l.markDialed()
}

func (*witnessLink) HandleFrame(frame link.Frame) error { return rejectFrame(frame) }

func (*witnessLink) HandleOutage(error) {}
