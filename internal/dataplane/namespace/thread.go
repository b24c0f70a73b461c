package namespace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// Thread is an OS thread that stays in a network namespace. Only entering one needs
// CAP_SYS_ADMIN, so the process can drop that capability after StartThread.
type Thread struct {
	file    *os.File
	actions chan func()
	closed  chan struct{}
}

// StartThread enters the network namespace of file, which must stay open until Close.
func StartThread(file *os.File) (*Thread, error) {
	t, started := &Thread{file: file, actions: make(chan func()), closed: make(chan struct{})}, make(chan error, 2)
	go t.serveActions(started)
	return t, <-started
}

func (t *Thread) serveActions(started chan<- error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// /proc/PID/net shows the namespace of the main thread, which is therefore kept busy.
	if unix.Gettid() == os.Getpid() {
		result := make(chan error, 2)
		go t.serveActions(result)
		started <- <-result
		return
	}
	started <- runLocked(func() error { return enterNetwork(t.file) }, func() error {
		for started <- nil; ; {
			select {
			case action := <-t.actions:
				action()
			case <-t.closed:
				return nil
			}
		}
	})
}

// Run is like the function Run. Calls are serialized, so action must not block.
func (t *Thread) Run(action func() error) error {
	result := make(chan error, 1)
	select {
	case t.actions <- func() { result <- action() }:
		return <-result
	case <-t.closed:
		return net.ErrClosed
	}
}

// DialTCP connects from the namespace to an IPv4 address, with the settings of dialer.
func (t *Thread) DialTCP(ctx context.Context, dialer net.Dialer, address netip.AddrPort) (net.Conn, error) {
	configure := dialer.Control
	dialer.SetMultipathTCP(false)
	// Control precedes bind, connect and the registration with the runtime's poller.
	dialer.Control = func(network, address string, raw syscall.RawConn) (replaceErr error) {
		err := raw.Control(func(descriptor uintptr) { replaceErr = t.Run(func() error { return replaceSocket(int(descriptor)) }) })
		if err = cmp.Or(err, replaceErr); err != nil || configure == nil {
			return err
		}
		return configure(network, address, raw)
	}
	return dialer.DialContext(ctx, "tcp4", address.String())
}

// replaceSocket makes descriptor refer to a TCP socket of the calling thread's namespace.
func replaceSocket(descriptor int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP)
	if err != nil {
		return fmt.Errorf("create a socket in a network namespace: %w", err)
	}
	return errors.Join(unix.Dup3(socket, descriptor, unix.O_CLOEXEC), unix.Close(socket))
}

// Close ends the thread. Its sockets stay open.
func (t *Thread) Close() { close(t.closed) }
