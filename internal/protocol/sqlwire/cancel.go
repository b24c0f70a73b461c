package sqlwire

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/protocol"
)

const (
	// cancelTimeout bounds the connection that delivers a cancel to a server.
	cancelTimeout = 10 * time.Second
	// startDelay is the time that a server gets to start a statement, since it ignores an
	// earlier cancel. After a hold, the two arrive together.
	startDelay = 25 * time.Millisecond
)

// sessionHosts maps cancel keys to a *protocol.Host. It is shared by all adapters of the
// process, so that a cancel reaches a session that began before the configuration was reloaded.
var sessionHosts sync.Map

// RegisterSession routes key to host until the result is called. A key that is in use
// keeps its session, so that a decoy cannot take over another session's key.
func RegisterSession(key string, host protocol.Host) (unregister func()) {
	sessionHosts.LoadOrStore(key, &host)
	return func() { sessionHosts.CompareAndDelete(key, &host) }
}

// FindSession returns the host of the session with key in this process, or nil.
func FindSession(key string) protocol.Host {
	if host, found := sessionHosts.Load(key); found {
		return *host.(*protocol.Host)
	}
	return nil
}

// Cancel is an OutOfBand input of Kind for the session with Key, which is valid UTF-8.
type Cancel struct {
	Key  string        `json:"key"`
	Kind protocol.Kind `json:"kind"`
}

// BuildInput returns the input of the canceled session.
func (c Cancel) BuildInput() protocol.Message {
	return protocol.Message{Kind: c.Kind, Flags: protocol.OutOfBand}
}

// CancelRouter is a protocol.Host whose sessions can move to other processes.
type CancelRouter interface {
	RouteCancel(cancel Cancel) (found bool)
}

// RouteCancel passes on a cancel that the connection of sender has carried.
func RouteCancel(sender protocol.Host, cancel Cancel) (found bool) {
	if router, ok := sender.(CancelRouter); ok {
		return router.RouteCancel(cancel)
	}
	host := FindSession(cancel.Key)
	if host != nil {
		host.Inject(cancel.BuildInput())
	}
	return host != nil
}

// GetIP returns the IP address of a TCP endpoint.
func GetIP(endpoint net.Addr) netip.Addr {
	tcpAddress, _ := endpoint.(*net.TCPAddr) // A nil *TCPAddr has the zero address.
	return tcpAddress.AddrPort().Addr().Unmap()
}

// Canceller orders the cancels of one connection with its other inputs.
type Canceller struct{ writeTime time.Time }

// WriteInOrder passes inputs to write, except that each OutOfBand one goes to cancel.
// That must return only once the server has acted, so that it affects no later input.
func (c *Canceller) WriteInOrder(inputs []protocol.Message, write func([]protocol.Message) error, cancel func(protocol.Kind)) error {
	for len(inputs) > 0 {
		count := slices.IndexFunc(inputs, func(input protocol.Message) bool { return input.Has(protocol.OutOfBand) })
		if count == 0 {
			cancel(inputs[0].Kind)
			inputs = inputs[1:]
			continue
		}
		if count < 0 {
			count = len(inputs)
		}
		if err := write(inputs[:count]); err != nil {
			return err
		}
		c.writeTime, inputs = time.Now(), inputs[count:]
	}
	return nil
}

// SendCancel runs send on a new connection to server.
func (c *Canceller) SendCancel(server protocol.Server, send func(net.Conn) error) {
	if server.Dial == nil {
		return
	}
	time.Sleep(startDelay - time.Since(c.writeTime))
	ctx, cancel := context.WithTimeout(context.Background(), cancelTimeout)
	defer cancel()
	socket, err := server.Dial(ctx)
	if err == nil {
		context.AfterFunc(ctx, func() { socket.Close() })
		err = send(socket)
	}
	if err != nil {
		slog.Warn("query cancel failed", "session", server.Binding.SessionID, "error", err)
	}
}
