// Package full is the bundled full machine. It gives each session a slot of
// real software that was started in advance. Afterwards it destroys the slot, or resets
// one that only replayed emulated input.
package full

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
)

// Options configures a Machine. Zero values select the defaults.
type Options struct {
	// Adapters reaches the servers in slots. Only "ssh" without Real needs none.
	Adapters map[string]protocol.Adapter
	// Protocols lists the protocols to serve. The default is all of them.
	Protocols []string
	// Real serves SSH with OpenSSH and SMTP with Postfix. It needs root.
	Real bool
	// ImagePath is a tar archive of the slots' files. The default is that of image.Locate.
	ImagePath string
	// CacheDirectory holds the unpacked image and the templates of database servers.
	// Machines can share it. The default is in the user's cache directory.
	CacheDirectory string
	// WarmSlotCount is the number of SSH slots that are kept ready for escalated
	// sessions. The numbers for speculation and for other protocols are fractions of it.
	WarmSlotCount int
	// Limits applies to each sandbox.
	Limits Limits
	// OwnsKernel is as in sandbox.Options.
	OwnsKernel bool
	// NewDestination, if not nil, takes the programs and files of each claimed slot.
	NewDestination func(sessionID string) audit.Destination
	// Network is optional. Without it, a sandbox can reach only itself.
	Network Network
}

// Limits bounds the resources of one slot.
type Limits = control.Limits

// Network prepares the network namespaces of sandboxes.
type Network interface {
	// Attach is called before a slot enters the pool. The namespace has only a
	// loopback interface, and its file stays open until the result is closed.
	Attach(namespace *os.File) (Attachment, error)
}

// Attachment is the network of one sandbox.
type Attachment interface {
	// Bind is called when a session acquires the slot. It is called again only if no
	// program has used the network.
	Bind(binding protocol.Binding) error
	// AddInterface is called at most once after Bind, before a program lists the
	// interfaces. Most sessions never do, and a device delays the namespace's teardown.
	AddInterface() error
	// PrepareDestination is called after Bind, before a program connects or sends to destination.
	// Its calls are concurrent, also with Close.
	PrepareDestination(transport byte, destination netip.AddrPort)
	// Close is called after all processes of the sandbox have exited.
	Close() error
}

// ErrUnavailable reports a protocol that this host cannot serve, because a
// program or an adapter is missing.
var ErrUnavailable = errors.New("protocol unavailable")

// service supplies the slots of one protocol.
type service interface {
	decoy.Machine
	acquireSpeculative(ctx context.Context, binding protocol.Binding) (decoy.Slot, error)
	restoreSlot(ctx context.Context, binding protocol.Binding, archive *bufio.Reader) (decoy.Slot, error)
	restoreSnapshot(ctx context.Context, binding protocol.Binding, snapshot *bufio.Reader) (decoy.Slot, error)
	convertArchive(ctx context.Context, binding protocol.Binding, archive *bufio.Reader, snapshot io.Writer) error
	close()
}

// Machine implements decoy.Machine.
type Machine struct {
	services    map[string]service
	unavailable map[string]error
}

// New returns a machine once one slot of each protocol has started. It logs and
// leaves out a protocol that is unavailable.
func New(options Options) (*Machine, error) {
	options.WarmSlotCount = cmp.Or(options.WarmSlotCount, 8)
	options.Limits.DiskBytes = cmp.Or(options.Limits.DiskBytes, 1<<30)
	options.Limits.MemoryBytes = cmp.Or(options.Limits.MemoryBytes, 1<<30)
	options.Limits.ProcessCount = cmp.Or(options.Limits.ProcessCount, 1024)
	options.Limits.CPUPercent = cmp.Or(options.Limits.CPUPercent, 50)
	if len(options.Protocols) == 0 {
		options.Protocols = listProtocols()
	}
	m := &Machine{services: map[string]service{}, unavailable: map[string]error{}}
	var group errgroup.Group
	var mutex sync.Mutex
	for _, name := range slices.Compact(slices.Sorted(slices.Values(options.Protocols))) {
		group.Go(func() error {
			started, err := m.startService(name, options)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case errors.Is(err, ErrUnavailable):
				slog.Warn("the full machine does not serve a protocol", "protocol", name, "error", err)
				m.unavailable[name] = err
			case err != nil:
				return fmt.Errorf("start %s slot: %w", name, err)
			default:
				m.services[name] = started
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Protocols returns the sorted names of the protocols that the machine serves.
func (m *Machine) Protocols() []string { return slices.Sorted(maps.Keys(m.services)) }

// Acquire implements decoy.Machine. If no slot is ready, it starts one.
func (m *Machine) Acquire(ctx context.Context, binding protocol.Binding) (decoy.Slot, error) {
	found, err := m.findService(binding.Protocol)
	if err != nil {
		return nil, err
	}
	return found.Acquire(ctx, binding)
}

// AcquireSpeculative is Acquire for a replay that no attacker waits for. It leaves the
// reserve of ready slots alone. A sandboxed slot implements decoy.SpeculativeSlot.
func (m *Machine) AcquireSpeculative(ctx context.Context, binding protocol.Binding) (decoy.Slot, error) {
	found, err := m.findService(binding.Protocol)
	if err != nil {
		return nil, err
	}
	return found.acquireSpeculative(ctx, binding)
}

// Restore returns a slot with the state that decoy.SavableSlot has written to archive.
// binding is the one with which the saved slot was acquired.
func (m *Machine) Restore(ctx context.Context, binding protocol.Binding, archive *bufio.Reader) (decoy.Slot, error) {
	found, err := m.findService(binding.Protocol)
	if err != nil {
		return nil, err
	}
	return found.restoreSlot(ctx, binding, archive)
}

func (m *Machine) findService(name string) (service, error) {
	found, ok := m.services[name]
	if !ok {
		return nil, fmt.Errorf("acquire %q slot: %w", name, cmp.Or(m.unavailable[name], ErrUnavailable))
	}
	return found, nil
}

// findSandboxService returns a service that a slot of another one can start.
func (m *Machine) findSandboxService(name string) (*sandboxService, error) {
	found, err := m.findService(name)
	if source, isSandboxed := found.(*sandboxService); isSandboxed && (databaseDaemons[name] != nil || name == "ssh") {
		return source, nil
	}
	return nil, cmp.Or(err, fmt.Errorf("%w: %q cannot share a slot", ErrUnavailable, name))
}

// Close destroys the slots that have not been acquired.
func (m *Machine) Close() error {
	for _, started := range m.services {
		started.close()
	}
	return nil
}
