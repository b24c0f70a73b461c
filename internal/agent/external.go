package agent

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/protocol"
)

const (
	// connectTimeout limits a dial, and a dial with its login.
	connectTimeout = 10 * time.Second
	// silenceTimeout fails a connection whose data or keepalives are not accepted.
	silenceTimeout = 5 * time.Second
	// prepareTimeout limits a reset and the wait for the host's ports.
	prepareTimeout = 5 * time.Minute
	// prepareRetryDelay follows a failed reset.
	prepareRetryDelay = time.Second
	portPollInterval  = 100 * time.Millisecond
)

// externalDialer detects a silent host with keepalives, since an ordinary
// protocol has no heartbeat.
var externalDialer = net.Dialer{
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

// externalBackend reaches a virtual machine or a third-party emulator through
// its ordinary protocols.
type externalBackend struct {
	table       *leaseTable
	host        *hostState
	adapters    map[string]protocol.Adapter
	privateKeys map[string][]byte // by protocol
	// occupants passes the Done channel of a new slot to monitorHost, which
	// receives exactly one after each reset.
	occupants chan (<-chan struct{})
	// dialFailures tells monitorHost that a cheap decoy's port is closed.
	dialFailures chan struct{}
}

func newExternalBackend(table *leaseTable, host *hostState, adapters map[string]protocol.Adapter) (*externalBackend, error) {
	b := &externalBackend{
		table:        table,
		host:         host,
		adapters:     adapters,
		privateKeys:  map[string][]byte{},
		occupants:    make(chan (<-chan struct{})),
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

// monitorHost starts with a reset, because an earlier agent process may have
// left an attacker's state on the host.
func (b *externalBackend) monitorHost(ctx context.Context) {
	for ctx.Err() == nil {
		if err := b.prepareHost(ctx); err != nil {
			slog.Warn("external host is not ready", "host", b.host.Name, "error", err)
			sleep.For(ctx, prepareRetryDelay)
			continue
		}
		b.table.setReady(b.host, true)
		if b.host.IsSingleSlot() {
			slotDone := receiveValue(ctx, b.occupants)
			receiveValue(ctx, slotDone)
		} else {
			receiveValue(ctx, b.dialFailures)
		}
		b.table.setReady(b.host, false)
	}
}

// receiveValue returns the next value of channel, or the zero value if ctx ends.
func receiveValue[T any](ctx context.Context, channel <-chan T) (value T) {
	select {
	case value = <-channel:
	case <-ctx.Done():
	}
	return value
}

func (b *externalBackend) prepareHost(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	if arguments := b.host.External.ResetCommand; len(arguments) > 0 {
		command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
		command.Stdout, command.Stderr = os.Stderr, os.Stderr
		if err := command.Run(); err != nil {
			return fmt.Errorf("reset_command %q: %w", arguments, err)
		}
	}
	for _, service := range b.host.External.Services {
		if service.Port != 0 {
			if err := b.waitForPort(ctx, service.Port); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *externalBackend) waitForPort(ctx context.Context, port uint16) error {
	for {
		conn, err := b.dialPort(ctx, port)
		if err == nil {
			return conn.Close()
		}
		if !sleep.For(ctx, portPollInterval) {
			return err
		}
	}
}

func (b *externalBackend) dialPort(ctx context.Context, port uint16) (net.Conn, error) {
	return externalDialer.DialContext(ctx, "tcp", netip.AddrPortFrom(b.host.Address, port).String())
}

func (b *externalBackend) openSession(held *lease, request link.OpenRequest) (protocol.Conn, error) {
	if request.AccountQuery != nil {
		return nil, fmt.Errorf("the accounts of the external host %s cannot be read", b.host.Name)
	}
	if b.host.IsSingleSlot() && !request.Returning {
		select {
		case b.occupants <- held.slot.ctx.Done():
		case <-held.ctx.Done():
			return nil, context.Cause(held.ctx)
		}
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
		if held.ctx.Err() == nil && service.Port != 0 {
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
