package learn

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
)

const connectTimeout = 30 * time.Second

// Endpoint is one service of an operator's machine.
type Endpoint struct {
	// Address is host:port.
	Address string
	User    string
	// Password and PrivateKey are as in protocol.Server.
	Password   string
	PrivateKey []byte
}

func (e Endpoint) dialServer(ctx context.Context) (net.Conn, error) {
	return (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", e.Address)
}

// LearnRemote learns from a machine that it reaches through the services' own
// protocols. endpoints is keyed by protocol name.
func LearnRemote(ctx context.Context, endpoints map[string]Endpoint, options Options) (*persona.Persona, error) { //nolint:revive // a variant of Learn
	options.Protocols = slices.Sorted(maps.Keys(endpoints))
	var version string
	if endpoint, ok := endpoints["ssh"]; ok {
		measured := latencyTable{}
		var err error
		if version, err = measureHandshakes(ctx, endpoint, max(options.TimingRoundCount, minimumRoundCount), measured); err != nil {
			return nil, fmt.Errorf("log in to %s as %q: %w", endpoint.Address, endpoint.User, err)
		}
		for phase, samples := range options.Handshake {
			if measured[phase] == nil {
				measured[phase] = samples
			}
		}
		options.Handshake = measured
	}
	learned, err := Learn(ctx, serializeSessions(newRemoteOpener(ctx, endpoints, cmp.Or(options.ReplyTimeout, DefaultReplyTimeout)), "ssh"), options)
	if err == nil && version != "" {
		learned.Services["ssh"]["version"] = version
	}
	return learned, err
}

func newRemoteOpener(ctx context.Context, endpoints map[string]Endpoint, loginTimeout time.Duration) Opener {
	protocols := adapters.New(nil)
	return func(binding protocol.Binding) (protocol.Conn, error) {
		endpoint := endpoints[binding.Protocol]
		socket, err := endpoint.dialServer(ctx)
		if err != nil {
			return nil, err
		}
		timer := time.AfterFunc(loginTimeout, func() { socket.Close() })
		conn, err := protocols[binding.Protocol].Connect(ctx, socket, protocol.Server{
			Binding: binding, User: endpoint.User, Password: endpoint.Password, PrivateKey: endpoint.PrivateKey, Dial: endpoint.dialServer,
		})
		if !timer.Stop() && err != nil {
			return nil, fmt.Errorf("the login to %s did not end within %s: %w", endpoint.Address, loginTimeout, err)
		}
		return conn, err
	}
}

// serializeSessions allows one session of protocols at a time: on a machine without
// slots, sessions see each other's processes.
func serializeSessions(open Opener, protocols ...string) Opener {
	const logoutDelay = 200 * time.Millisecond
	var mutex sync.Mutex
	return func(binding protocol.Binding) (protocol.Conn, error) {
		if !slices.Contains(protocols, binding.Protocol) {
			return open(binding)
		}
		mutex.Lock()
		conn, err := open(binding)
		if err != nil {
			mutex.Unlock()
			return nil, err
		}
		return slotConn{conn, sync.OnceValue(func() error {
			time.AfterFunc(logoutDelay, mutex.Unlock)
			return nil
		})}, nil
	}
}
