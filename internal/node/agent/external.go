package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/decoy"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

const (
	// dialTimeout limits a dial, and connectTimeout an open with its logins.
	dialTimeout, connectTimeout = 10 * time.Second, time.Minute
	// cheapSilenceTimeout fails a connection whose data or keepalives are not accepted.
	// A full host gets the grace period, since no replay restores its state.
	cheapSilenceTimeout = 5 * time.Second
	portPollInterval    = 100 * time.Millisecond
)

var errPortClosed = errors.New("the port does not answer")

// externalBackend reaches a virtual machine or a third-party emulator through
// its ordinary protocols.
type externalBackend struct {
	dialer         HostDialer
	table          *leaseTable
	host           *hostState
	adapters       map[string]protocol.Adapter
	privateKeys    map[string][]byte // by protocol
	silenceTimeout time.Duration
	// loginKey is the result of the latest setIdentity.
	loginKey atomic.Pointer[[]byte]
	// bootDeadline is set from a reset until the first connection, if a service has no
	// port that monitorHost could wait for.
	bootDeadline atomic.Pointer[time.Time]
	// dialFailures tells monitorHost that a port is closed.
	dialFailures chan struct{}
	// restarts has the services of a cheap host that have a port, by protocol.
	restarts map[string]*restartTracker
}

func newExternalBackend(table *leaseTable, host *hostState, options Options) (*externalBackend, error) {
	b := &externalBackend{
		dialer:         options.DialHost,
		table:          table,
		host:           host,
		adapters:       options.Adapters,
		privateKeys:    map[string][]byte{},
		silenceTimeout: cheapSilenceTimeout,
		restarts:       map[string]*restartTracker{},
		dialFailures:   make(chan struct{}, 1),
	}
	if host.IsVM() {
		b.silenceTimeout = max(b.silenceTimeout, options.GracePeriod)
	}
	for name, service := range host.External.Services {
		if b.adapters[name] == nil {
			return nil, fmt.Errorf("protocol %q has no adapter", name)
		}
		if service.Port != 0 && !host.IsVM() {
			b.restarts[name] = &restartTracker{}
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

// isBooting reports whether no session has reached the machine since its reset, and
// start_timeout has not passed. A further reset would only restart its boot.
func (h *hostState) isBooting() bool {
	external, ok := h.backend.(*externalBackend)
	if !ok {
		return false
	}
	deadline := external.bootDeadline.Load()
	return deadline != nil && time.Now().Before(*deadline)
}

func (b *externalBackend) monitorHost(ctx context.Context) {
	for name, tracker := range b.restarts {
		go b.watchRestarts(ctx, b.host.External.Services[name].Port, tracker)
	}
	for _, service := range b.host.External.Services {
		if service.Port == 0 {
			b.bootDeadline.Store(new(time.Now().Add(b.host.GetVM().StartTimeout)))
		}
	}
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
		conn, err := b.dialPort(ctx, netip.AddrPort{}, port)
		if err == nil {
			conn.Close()
			return
		}
	}
}

// dialPort connects from source if the host takes identities and the link can carry
// that address. Keepalives detect a silent host, since an ordinary protocol has no heartbeat.
func (b *externalBackend) dialPort(ctx context.Context, source netip.AddrPort, port uint16) (net.Conn, error) {
	type socketOption struct{ level, name, value int }
	options := []socketOption{{unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(b.silenceTimeout.Milliseconds())}}
	dialer := net.Dialer{Timeout: dialTimeout, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}}
	if b.host.External.SetIdentity && source.Addr().Unmap().Is4() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(source)
		options = append(options, socketOption{unix.IPPROTO_IP, unix.IP_TRANSPARENT, 1}, socketOption{unix.SOL_SOCKET, unix.SO_REUSEADDR, 1})
	}
	dialer.Control = func(_, _ string, raw syscall.RawConn) (optionError error) {
		err := raw.Control(func(fd uintptr) {
			for _, option := range options {
				optionError = errors.Join(optionError, unix.SetsockoptInt(int(fd), option.level, option.name, option.value))
			}
		})
		return cmp.Or(err, optionError)
	}
	conn, err := b.dialer.dialHost(ctx, dialer, netip.AddrPortFrom(b.host.Address, port))
	if source.Port() != 0 && (errors.Is(err, unix.EADDRINUSE) || errors.Is(err, unix.EADDRNOTAVAIL) || errors.Is(err, unix.EACCES)) {
		return b.dialPort(ctx, netip.AddrPortFrom(source.Addr(), 0), port)
	}
	return conn, err
}

func (b *externalBackend) getUser(binding protocol.Binding) string {
	return cmp.Or(b.host.External.Services[binding.Protocol].User, binding.Login.User)
}

func (b *externalBackend) openSession(held *lease, request link.OpenRequest) (protocol.Conn, error) {
	if request.AccountQuery != nil {
		return decoy.NewClosingConn(protocol.Message{Data: []byte("{}")}), nil // The persona's accounts apply.
	}
	ctx, cancel := context.WithTimeout(held.ctx, connectTimeout)
	defer cancel()
	session, err := b.prepareAndConnect(ctx, request)
	hasFixedPort := b.host.External.Services[request.Binding.Protocol].Port != 0
	// A connection of the visit may have stopped the service, and can start it again.
	if errors.Is(err, errPortClosed) && held.ctx.Err() == nil && hasFixedPort && b.table.isOnlyLease(held) {
		select {
		case b.dialFailures <- struct{}{}:
		default:
		}
	}
	if err != nil {
		return nil, err
	}
	if tracker := b.restarts[request.Binding.Protocol]; tracker != nil {
		if err := tracker.admitSession(request.Binding); err != nil {
			return nil, errors.Join(err, session.Close())
		}
	}
	return b.addState(session, request), nil
}

func (b *externalBackend) prepareAndConnect(ctx context.Context, request link.OpenRequest) (protocol.Conn, error) {
	binding := request.Binding
	if b.host.External.SetIdentity && !request.Returning {
		loginKey, err := b.setIdentity(ctx, binding)
		if err != nil {
			return nil, fmt.Errorf("set the identity of host %s: %w", b.host.Name, err)
		}
		b.loginKey.Store(&loginKey)
	}
	credentials := protocol.Server{User: b.getUser(binding), Password: b.host.External.Services[binding.Protocol].Password, PrivateKey: b.privateKeys[binding.Protocol]}
	loginKey := b.loginKey.Load()
	if loginKey == nil || binding.Protocol != "ssh" {
		return b.connectService(ctx, binding, credentials)
	}
	credentials.PrivateKey, credentials.Password = *loginKey, "" // the attacker may control sshd by now
	session, err := b.connectService(ctx, binding, credentials)
	if err == nil || !request.Returning || credentials.User == "root" {
		return session, err
	}
	// The proxy has accepted an account that the visit has not used yet.
	if err := b.runAsRoot(ctx, binding, credentials, func() string { return buildAccountScript(credentials.User) }); err != nil {
		return nil, fmt.Errorf("create the account %q: %w", credentials.User, err)
	}
	return b.connectService(ctx, binding, credentials)
}

func (b *externalBackend) connectService(ctx context.Context, binding protocol.Binding, server protocol.Server) (protocol.Conn, error) {
	port := cmp.Or(b.host.External.Services[binding.Protocol].Port, shell.GetServerPort(binding))
	dial := func(ctx context.Context) (net.Conn, error) { return b.dialPort(ctx, binding.Source, port) }
	conn, err := dial(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errPortClosed, err)
	}
	// A slot that was removed before this store has caused no reset, and has ended ctx.
	if b.bootDeadline.Store(nil); ctx.Err() != nil {
		return nil, errors.Join(context.Cause(ctx), conn.Close())
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	server.Binding, server.Dial = binding, dial
	session, err := b.adapters[binding.Protocol].Connect(ctx, conn, server)
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("connect to %s on host %s: %w", binding.Protocol, b.host.Name, err)
	}
	return b.watchServerClose(session, port), nil
}
