// Package micro measures one proxy on one core: against other relays, and at
// small and large sizes of each protocol. It checks every reply.
package micro

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
)

const (
	proxyNodeName  = "proxy-1"
	sessionTimeout = 2 * time.Minute
	handoffRules   = `{version: 1, escalate: {modbus: ['^10']}, hold_timeout_ms: 10000}`
	voteRules      = `{version: 1, risky: {modbus: ['^04']}}`
)

// Options configures a suite.
type Options struct {
	// Binary is the decoysplice executable.
	Binary     string
	RoundCount int
	// Duration is the length of each measurement that has no fixed size.
	Duration time.Duration
	// Only, unless empty, names the comparisons or scenarios to measure.
	Only []string
}

func (o Options) isSelected(name string) bool {
	return len(o.Only) == 0 || slices.Contains(o.Only, name)
}

// checkSelection returns an error if only has a name that no candidate has.
func checkSelection[T any](only []string, candidates []T, getName func(T) string) error {
	var names []string
	for _, candidate := range candidates {
		names = append(names, getName(candidate))
	}
	for _, name := range only {
		if !slices.Contains(names, name) {
			return fmt.Errorf("--only has %q, expected one of %q", name, names)
		}
	}
	return nil
}

// testbed is a lab in which one relay at a time occupies the proxy's node.
type testbed struct {
	*lab.Lab
	services       []lab.Service
	attacker       *os.File
	backendAddress netip.Addr
	relayCPU       int
	// relay is the process under test, and stopRelay ends it.
	relay     process
	stopRelay func() error

	mutex sync.Mutex
	conns []net.Conn
}

// runTestbed calls measure with a new lab, which it removes afterwards.
func runTestbed(ctx context.Context, options Options, protocols []string, rules string, sessions config.Sessions, measure func(*testbed) error) (err error) {
	directory, err := os.MkdirTemp("", "decoybench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	t := &testbed{}
	var restoreAffinity func()
	if t.relayCPU, restoreAffinity, err = reserveCPU(); err != nil {
		return err
	}
	defer restoreAffinity()
	cheapCounts := map[string]int{}
	for _, name := range protocols {
		cheapCounts[name] = 3
	}
	sessions.DisablePacing = true
	if t.Lab, err = lab.Up(ctx, lab.Options{
		Directory: directory, Binary: options.Binary, ProxyCount: 1, CheapCounts: cheapCounts, Rules: []byte(rules), Sessions: sessions,
	}); err != nil {
		return err
	}
	t.stopRelay = t.stopProduct
	defer func() { err = errors.Join(err, t.stopRelay(), t.Down()) }()
	defer t.closeSessions()
	defer context.AfterFunc(ctx, t.closeSessions)()
	status, err := t.Status()
	if err != nil {
		return err
	}
	t.services = status.Services
	if t.attacker, err = t.OpenNamespace(lab.AttackerNamespace); err != nil {
		return err
	}
	defer t.attacker.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := t.startBackends(ctx); err != nil {
		return err
	}
	return measure(t)
}

// startBackends listens on the management bridge, which is as far from the proxy as an agent.
func (t *testbed) startBackends(ctx context.Context) error {
	operator, err := t.OpenNamespace(lab.OperatorNamespace)
	if err != nil {
		return err
	}
	defer operator.Close()
	t.backendAddress = lab.GetOperatorAddress(0)
	return namespace.Run(operator, func() error {
		for port, serve := range backends {
			listener, err := net.Listen("tcp", netip.AddrPortFrom(t.backendAddress, port).String())
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { listener.Close() })
			go func() { _ = serveConnections(listener, serve) }()
		}
		return nil
	})
}

func (t *testbed) stopProduct() error { return t.Kill(proxyNodeName) }

// startRelay replaces the running relay with a new process of the program name.
func (t *testbed) startRelay(name string) (err error) {
	t.closeSessions()
	if err := t.stopRelay(); err != nil {
		return err
	}
	if name == productName {
		err = t.startProduct()
	} else {
		err = t.startPeer(name)
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	return t.relay.pinToCPU(t.relayCPU)
}

func (t *testbed) startProduct() error {
	t.stopRelay = t.stopProduct
	if err := t.Restart(proxyNodeName); err != nil {
		return err
	}
	status, err := t.Status()
	for _, node := range status.Nodes {
		if node.Name == proxyNodeName {
			t.relay = process(node.PID)
		}
	}
	return err
}

func (t *testbed) startPeer(name string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := t.Command(proxyNodeName, executable, PeerCommandName, t.Directory, name, t.backendAddress.String())
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	if err := errors.Join(err, command.Start()); err != nil {
		return err
	}
	t.stopRelay = func() error {
		defer func() { _ = command.Wait() }() // It reports the signal.
		return command.Process.Signal(syscall.SIGKILL)
	}
	_, err = fmt.Fscan(output, &t.relay)
	return err
}

func (t *testbed) openSession(protocolName string, connect connectFunc, timeout time.Duration) (client, error) {
	service := t.services[slices.IndexFunc(t.services, func(service lab.Service) bool { return service.Protocol == protocolName })]
	var conn net.Conn
	if err := namespace.Run(t.attacker, func() (err error) {
		conn, err = net.DialTimeout("tcp", netip.AddrPortFrom(service.Address, service.Port).String(), timeout)
		return err
	}); err != nil {
		return nil, err
	}
	t.mutex.Lock()
	t.conns = append(t.conns, conn)
	t.mutex.Unlock()
	if err := conn.SetDeadline(time.Now().Add(timeout)); err != nil {
		return nil, err
	}
	opened, err := connect(conn, service)
	if err != nil {
		return nil, err
	}
	return opened, errors.Join(opened.runExchange(0), conn.SetDeadline(time.Now().Add(sessionTimeout)))
}

// waitUntilReady returns when a new relay serves and has finished its start-up work.
func (t *testbed) waitUntilReady(protocolName string, connect connectFunc) error {
	// A Go program notices its new CPU affinity within a second.
	const minimumAge, pollInterval, idleShare = 1100 * time.Millisecond, 100 * time.Millisecond, 10
	for startTime := time.Now(); ; {
		_, err := t.openSession(protocolName, connect, 5*pollInterval)
		cpuTime := t.relay.readCPUTime()
		time.Sleep(pollInterval)
		if err == nil && time.Since(startTime) > minimumAge && t.relay.readCPUTime()-cpuTime < pollInterval/idleShare {
			return nil
		}
		if time.Since(startTime) > sessionTimeout/4 {
			return errors.Join(errors.New("the relay did not become ready and idle"), err)
		}
	}
}

// openSessions returns count clients, each of which has completed exchange 0.
func (t *testbed) openSessions(count int, protocolName string, connect connectFunc) ([]client, error) {
	const concurrencyLimit = 8
	var group errgroup.Group
	group.SetLimit(concurrencyLimit)
	clients := make([]client, count)
	for index := range clients {
		group.Go(func() (err error) {
			clients[index], err = t.openSession(protocolName, connect, sessionTimeout)
			return err
		})
	}
	return clients, group.Wait()
}

func (t *testbed) closeSessions() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, conn := range t.conns {
		conn.Close()
	}
	t.conns = nil
}
