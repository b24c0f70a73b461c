package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

const (
	probeTimeout      = time.Minute
	probeCommandCount = 3
	// speedWindowSize is about the number of samples that an estimate spans.
	speedWindowSize = 4
)

// speedEstimate measures a virtual machine, which may be emulated or overcommitted.
type speedEstimate struct {
	link.Speed
	// pendingOpens holds start times, so that a slow open counts before its end.
	pendingOpens map[*lease]time.Time
}

func addSample(mean *time.Duration, sample time.Duration) {
	if *mean == 0 {
		*mean = sample
	}
	*mean += (sample - *mean) / speedWindowSize
}

func (e *speedEstimate) getSpeed() link.Speed {
	speed := e.Speed
	for _, startTime := range e.pendingOpens {
		speed.OpenTime = max(speed.OpenTime, time.Since(startTime))
	}
	return speed
}

// openSession starts the session of held. On a virtual machine, it waits for a
// reset that is in progress, and measures the open.
func (l *leaseTable) openSession(held *lease, request link.OpenRequest) (protocol.Conn, error) {
	host := held.slot.decoy.host
	if !host.IsVM() {
		return host.backend.openSession(held, request)
	}
	l.updateSpeed(host, func(speed *speedEstimate) { speed.pendingOpens[held] = time.Now() })
	defer l.updateSpeed(host, func(speed *speedEstimate) { delete(speed.pendingOpens, held) })
	if err := l.waitUntil(held.ctx, host.isServingLocked); err != nil {
		return nil, err
	}
	return l.openMeasuredSession(held, request)
}

func (l *leaseTable) openMeasuredSession(held *lease, request link.OpenRequest) (protocol.Conn, error) {
	host, startTime := held.slot.decoy.host, time.Now()
	conn, err := host.backend.openSession(held, request)
	if err == nil && !request.Returning {
		l.updateSpeed(host, func(speed *speedEstimate) { addSample(&speed.OpenTime, time.Since(startTime)) })
	}
	return conn, err
}

func (l *leaseTable) updateSpeed(host *hostState, update func(*speedEstimate)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update(&host.speed)
}

func (h *hostState) servesShell() bool { return h.ServesProtocol(h.Decoys[0], "ssh") }

// probeHost times commands in a slot that no proxy knows. It does nothing on a host without SSH.
func (l *leaseTable) probeHost(ctx context.Context, host *hostState) error {
	if !host.servesShell() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	l.mutex.Lock()
	l.lastSlotID++
	held := &lease{ctx: ctx, slot: &slot{id: l.lastSlotID, decoy: host.decoys[0], ctx: ctx}}
	l.mutex.Unlock()
	duration, err := timeCommands(ctx, func(binding protocol.Binding) (protocol.Conn, error) {
		return l.openMeasuredSession(held, link.OpenRequest{Decoy: host.Decoys[0].Name, Binding: binding})
	})
	if err != nil {
		return fmt.Errorf("run a command: %w", err)
	}
	l.updateSpeed(host, func(speed *speedEstimate) { addSample(&speed.CommandTime, duration/probeCommandCount) })
	return nil
}

func timeCommands(ctx context.Context, open func(protocol.Binding) (protocol.Conn, error)) (time.Duration, error) {
	client, err := probe.Open(ctx, open, protocol.Binding{
		SessionID: "probe-" + rand.Text(), Protocol: "ssh", Hostname: "localhost", Login: protocol.Login{User: "root"},
		Source: netip.MustParseAddrPort("198.51.100.1:40000"), Target: netip.MustParseAddrPort("203.0.113.9:22"),
		StartTime: time.Now(), BootTime: time.Now().Add(-30 * 24 * time.Hour),
	})
	if err != nil {
		return 0, err
	}
	var output string
	startTime := time.Now()
	for range probeCommandCount {
		output = client.RunCommand("uname").GetText(shell.KindData)
	}
	duration, err := time.Since(startTime), client.Close()
	if err == nil && output == "" {
		err = errors.New("uname printed nothing")
	}
	return duration, err
}
