package agent

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/protocol"
)

const (
	// connectTimeout limits a dial, and a dial with its login.
	connectTimeout = 30 * time.Second
	// cheapSilenceTimeout fails a connection whose data or keepalives are not accepted.
	// A full host gets the grace period, since no replay restores its state.
	cheapSilenceTimeout = 5 * time.Second
	portPollInterval    = 100 * time.Millisecond
)

// newExternalDialer detects a silent host with keepalives, since an ordinary
// protocol has no heartbeat.
func newExternalDialer(silenceTimeout time.Duration) net.Dialer {
	return net.Dialer{
		Timeout:         connectTimeout,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second},
		Control: func(_, _ string, raw syscall.RawConn) error {
			var optionError error
			err := raw.Control(func(fd uintptr) {
				optionError = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceTimeout.Milliseconds()))
			})
			return cmp.Or(err, optionError)
		},
	}
}

// externalBackend reaches a virtual machine or a third-party emulator through
// its ordinary protocols.
type externalBackend struct {
	dialer      net.Dialer
	table       *leaseTable
	host        *hostState
	adapters    map[string]protocol.Adapter
	privateKeys map[string][]byte // by protocol
	// dialFailures tells monitorHost that a port is closed.
	dialFailures chan struct{}
}

func newExternalBackend(table *leaseTable, host *hostState, options Options) (*externalBackend, error) {
	adapters, silenceTimeout := options.Adapters, cheapSilenceTimeout
	if host.IsVM() {
		silenceTimeout = max(silenceTimeout, options.GracePeriod)
	}
	b := &externalBackend{
		dialer:       newExternalDialer(silenceTimeout),
		table:        table,
		host:         host,
		adapters:     adapters,
		privateKeys:  map[string][]byte{},
		dialFailures: make(chan struct{}, 1),
	}
	for name, service := range host.External.Services {
		if adapters[name] == nil {
			return nil, fmt.Errorf("protocol %q has no adapter", name)
		}
		if service.PrivateKeyFile != "" {
			key, err := os.ReadFile(service.PrivateKeyFile)
			if err != nil {
				return nil, fmt.Errorf("private_key_file of protocol %s: %w", name, err)
			}
			b.privateKeys[name] = key
		}
	}
	return b, nil
}

func (b *externalBackend) monitorHost(ctx context.Context) {
	for ctx.Err() == nil {
		for _, service := range b.host.External.Services {
			b.waitForPort(ctx, service.Port)
		}
		select {
		case <-b.dialFailures: // from before the ports answered
		default:
		}
		b.table.setReady(b.host, ctx.Err() == nil)
		receiveValue(ctx, b.dialFailures)
		b.table.setReady(b.host, false)
	}
}

// waitForPort returns when port accepts a connection or ctx ends, and at once for port 0.
func (b *externalBackend) waitForPort(ctx context.Context, port uint16) {
	for ; port != 0 && ctx.Err() == nil; sleep.For(ctx, portPollInterval) {
		conn, err := b.dialPort(ctx, port)
		if err == nil {
			conn.Close()
			return
		}
	}
}

func (b *externalBackend) dialPort(ctx context.Context, port uint16) (net.Conn, error) {
	return b.dialer.DialContext(ctx, "tcp", netip.AddrPortFrom(b.host.Address, port).String())
}

func (b *externalBackend) openSession(held *lease, request link.OpenRequest) (protocol.Conn, error) {
	if request.AccountQuery != nil {
		return nil, fmt.Errorf("the accounts of the external host %s cannot be read", b.host.Name)
	}
	ctx, cancel := context.WithTimeout(held.ctx, connectTimeout)
	defer cancel()
	binding := request.Binding
	service := b.host.External.Services[binding.Protocol]
	dial := func(ctx context.Context) (net.Conn, error) {
		return b.dialPort(ctx, cmp.Or(service.Port, binding.Target.Port()))
	}
	conn, err := dial(ctx)
	if err != nil {
		if held.ctx.Err() == nil && service.Port != 0 && !request.Returning { // an attacker may stop a service
			select {
			case b.dialFailures <- struct{}{}:
			default:
			}
		}
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	session, err := b.adapters[binding.Protocol].Connect(ctx, conn, protocol.Server{
		Binding:    binding,
		User:       cmp.Or(service.User, binding.Login.User),
		Password:   service.Password,
		PrivateKey: b.privateKeys[binding.Protocol],
		Dial:       dial,
	})
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("connect to %s on host %s: %w", binding.Protocol, b.host.Name, err)
	}
	return session, nil
}
