package full

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/decoy/sandbox/image"
	"decoysplice/internal/decoy/sandbox/layout"
	"decoysplice/internal/protocol"
)

// startTimeout bounds the start of a slot and the creation of a template.
const startTimeout = 2 * time.Minute

// The numbers of slots to which resets can grow a pool. An idle server's slot takes
// about ten times the memory of a shell's.
const shellPoolLimit, serverPoolLimit = 128, 16

// sandboxService supplies slots that are sandboxes.
type sandboxService struct {
	machine        *Machine
	protocolName   string
	options        sandbox.Options
	network        Network
	newDestination func(sessionID string) audit.Destination
	// daemon is nil if the guest serves the shell itself.
	daemon         *installedDaemon
	getImageDigest func() string
	// template is set for a database.
	template templateRecord
	pool     *warmPool[*sandboxSlot]
	// The results of the latest start and of the latest bind of a sandbox.
	hasStartFailed, hasBindFailed atomic.Bool
}

func (m *Machine) startSandboxService(protocolName string, options Options, server *daemon, adapter protocol.Adapter) (service, error) {
	cache := image.Cache{Directory: options.CacheDirectory, IsPrivileged: sandbox.HasIDRanges()}
	base, err := openBaseLayer(options.ImagePath, cache)
	if err != nil {
		return nil, err
	}
	base.Preload()
	s := &sandboxService{options: sandbox.Options{Layers: []*sandbox.Layer{base}, Limits: options.Limits, User: "root", OwnsKernel: options.OwnsKernel}, network: options.Network}
	s.machine, s.protocolName, s.newDestination = m, protocolName, options.NewDestination
	s.options.Layout, err = layout.New(base.Files)
	if err != nil {
		return nil, err
	}
	if server != &openSSHDaemon {
		s.options.SSHBanner = readSSHBanner(base.Files)
	}
	count := options.WarmSlotCount
	sizes := poolSizes{reserve: count, spare: count / 2, limit: shellPoolLimit}
	if server != nil {
		s.options.User = server.user
		s.daemon, err = server.locate(base.Files, adapter)
		if err != nil {
			return nil, err
		}
		if server.templateScript != "" {
			template, err := openTemplate(cache, s.daemon, s.options)
			if err != nil {
				return nil, err
			}
			s.options.Layers = []*sandbox.Layer{template, base}
			if s.template, err = readTemplateRecord(template.Files, server); err != nil {
				return nil, fmt.Errorf("read the template of %s: %w", s.daemon.program, err)
			}
		}
		if server != &openSSHDaemon {
			sizes = poolSizes{reserve: (count + 7) / 8, spare: count / 4, limit: serverPoolLimit}
		}
	}
	s.getImageDigest = sync.OnceValue(func() string { return computeImageDigest(base, s.daemon) })
	go s.getImageDigest() // A first record does not wait for it.
	var search sync.WaitGroup
	defer search.Wait()
	if server != nil && server.uuidScript != "" {
		search.Go(func() { s.daemon.addUUIDSuffix(s.options) })
	}
	s.pool, err = newWarmPool(sizes, func(ctx context.Context) (*sandboxSlot, error) { return s.startSlot(ctx, s.options) })
	return s, err
}

func (s *sandboxService) startSlot(ctx context.Context, options sandbox.Options) (_ *sandboxSlot, err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	defer func() {
		if !errors.Is(ctx.Err(), context.Canceled) {
			s.hasStartFailed.Store(err != nil)
		}
	}()
	box, err := sandbox.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	slot := s.newSlot(box)
	box.SetYielding(true)
	if s.daemon != nil {
		err = s.daemon.start(ctx, box)
	}
	if err == nil && s.network != nil {
		err = slot.attachNetwork(s.network)
	}
	if err != nil {
		slot.Close()
		return nil, err
	}
	return slot, nil
}

func (s *sandboxService) Acquire(ctx context.Context, binding protocol.Binding) (decoy.Slot, error) {
	slot, err := s.acquireSandbox(ctx, binding, nil)
	if err != nil {
		return nil, err
	}
	return slot, nil
}

// acquireSpeculative defers no sandbox while sandboxes fail, so that the proxy can
// choose another machine before the trigger.
func (s *sandboxService) acquireSpeculative(ctx context.Context, binding protocol.Binding) (decoy.Slot, error) {
	slot := newSpeculativeSlot(s, binding)
	if s.daemon != nil || s.hasStartFailed.Load() || s.hasBindFailed.Load() {
		if _, err := slot.ensureSlot(ctx); err != nil {
			return nil, errors.Join(err, slot.Close())
		}
	}
	return slot, nil
}

// acquireSandbox is speculative until claimed is closed, unless that is nil.
func (s *sandboxService) acquireSandbox(ctx context.Context, binding protocol.Binding, claimed <-chan struct{}) (*sandboxSlot, error) {
	slot, err := s.takeSlot(ctx, binding.Login.User, claimed)
	if err != nil {
		return nil, err
	}
	slot.sandbox.SetYielding(claimed != nil)
	err = slot.bindIdentity(ctx, binding)
	s.hasBindFailed.Store(err != nil)
	if err != nil {
		slot.Close()
		return nil, fmt.Errorf("bind slot: %w", err)
	}
	s.setDestination(slot, binding)
	if claimed == nil {
		slot.publishRecording()
	}
	return slot, nil
}

func (s *sandboxService) setDestination(slot *sandboxSlot, binding protocol.Binding) {
	if s.newDestination != nil {
		slot.recording.destination = new(s.newDestination(binding.SessionID))
		slot.recording.causes.SetSession(binding)
	}
}

func (s *sandboxService) takeSlot(ctx context.Context, user string, claimed <-chan struct{}) (*sandboxSlot, error) {
	switch {
	case s.daemon == nil && !sandbox.HasIDRanges() && user != s.options.User:
		// The only user id of a sandbox is fixed when it starts.
		options := s.options
		options.User = user
		return s.startSlot(ctx, options)
	case claimed != nil:
		return s.pool.takeSpare(ctx, claimed)
	default:
		return s.pool.take(ctx)
	}
}

func (s *sandboxService) close() { s.pool.close() }

type sandboxSlot struct {
	sandbox *sandbox.Sandbox
	// origin is the service for which the sandbox was started.
	origin   *sandboxService
	services serviceList
	// binding is set by bindIdentity.
	binding protocol.Binding
	// users has each loginUser. If one no longer exists, the visit has removed it.
	users sync.Map
	// namespace and attachment are nil without Options.Network.
	namespace    *os.File
	attachment   Attachment
	hasInterface atomic.Bool
	// hasSession is also set for a restored slot.
	hasSession atomic.Bool
	// installedTemplates has the *sandboxService of each database whose late start has begun.
	installedTemplates sync.Map
	// hasPostgresClient is set once a program of the slot has connected to PostgreSQL.
	hasPostgresClient atomic.Bool
	// flushFailureCount counts the latest snapshots in which a database could have lacked rows.
	flushFailureCount atomic.Int64
	passwords         pendingPasswords
	recording         recording
	recovery          recoveryState
	records           recordState
	closeOnce         sync.Once
	// hasFailedServer is set by resumeServers.
	hasFailedServer bool
	// bootTime is zero unless the slot has been rebooted.
	bootTime time.Time
}

func (s *sandboxSlot) attachNetwork(network Network) (err error) {
	if s.namespace, err = s.sandbox.OpenNetworkNamespace(); err != nil {
		return err
	}
	attachment, err := network.Attach(s.namespace)
	if err != nil {
		return fmt.Errorf("attach slot network: %w", err)
	}
	s.attachment = attachment
	return nil
}

func (s *sandboxSlot) bindIdentity(ctx context.Context, binding protocol.Binding) error {
	var network sandbox.NetworkHooks
	if s.attachment != nil {
		if err := s.attachment.Bind(binding); err != nil {
			return err
		}
		network = sandbox.NetworkHooks{PrepareInterfaces: s.addInterface, PrepareDestination: s.attachment.PrepareDestination}
	}
	if s.binding = binding; len(binding.Listeners) > 0 || s.findService("postgres") != nil {
		network.PrepareConnection = s.prepareConnection
	}
	err := s.sandbox.Bind(binding, network)
	for _, service := range s.listServices() {
		if err == nil && service.daemon != nil {
			err = service.daemon.bind(ctx, s.sandbox)
		}
	}
	return err
}

func (s *sandboxSlot) addInterface() {
	if s.hasInterface.Swap(true) {
		return
	}
	if err := errors.Join(s.attachment.AddInterface(), s.sandbox.MountNetworkDevices()); err != nil {
		slog.Warn("slot has no complete eth0", "error", err)
	}
}

func (s *sandboxSlot) Probe(ctx context.Context) error { return s.sandbox.Probe(ctx) }

func (s *sandboxSlot) Close() (err error) {
	s.closeOnce.Do(func() {
		err = s.sandbox.Close()
		defer s.finishRecording()
		if s.attachment != nil {
			err = errors.Join(err, s.attachment.Close())
		}
		if s.namespace != nil {
			s.namespace.Close()
		}
	})
	return err
}
