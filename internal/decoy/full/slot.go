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
	"decoysplice/internal/decoy/sandbox/image"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// startTimeout bounds the start of a slot and the creation of a template.
const startTimeout = 2 * time.Minute

// The factors by which demand can grow a pool. An idle server's slot takes about
// ten times the memory of a shell's.
const shellGrowthFactor, serverGrowthFactor = 8, 4

// sandboxService supplies slots that are sandboxes.
type sandboxService struct {
	options sandbox.Options
	network Network
	// daemon is nil if the guest serves the shell itself.
	daemon *installedDaemon
	pool   *warmPool[*sandboxSlot]
	// The results of the latest start and of the latest bind of a sandbox.
	hasStartFailed, hasBindFailed atomic.Bool
}

func startSandboxService(options Options, server *daemon, adapter protocol.Adapter) (_ service, err error) {
	base, err := image.BuildBase(image.Options{RunsSSHD: server == &openSSHDaemon})
	if err != nil {
		return nil, err
	}
	s := &sandboxService{
		options: sandbox.Options{Images: []image.Image{base}, Limits: options.Limits, User: "root"},
		network: options.Network,
	}
	defer func() {
		if err != nil {
			s.closeImages()
		}
	}()
	var dataDirectories []string
	poolSize, growthFactor := max(options.WarmSlotCount, 1), shellGrowthFactor
	if server != nil {
		if s.daemon, err = server.locate(adapter); err != nil {
			return nil, err
		}
		s.options.User = server.user
		if server.templateScript != "" {
			template, err := openTemplate(options.CacheDirectory, s.daemon, s.options)
			if err != nil {
				return nil, err
			}
			s.options.Images = append(s.options.Images, template)
			dataDirectories = []string{server.dataDirectory}
		}
		if server != &openSSHDaemon {
			poolSize, growthFactor = (poolSize+3)/4, serverGrowthFactor
		}
	}
	if sandbox.HasIDRanges() {
		if s.options.SharedFiles, err = sandbox.ShareFiles(s.options.Images, dataDirectories); err != nil {
			slog.Warn("slots start slowly, because each extracts all of its files", "error", err)
		}
	}
	if s.pool, err = newWarmPool(poolSize, poolSize*growthFactor, func(ctx context.Context, isBackground bool) (*sandboxSlot, error) {
		slotOptions := s.options
		slotOptions.Background = isBackground
		return s.startSlot(ctx, slotOptions)
	}); err != nil {
		return nil, err
	}
	return s, nil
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
	slot := &sandboxSlot{sandbox: box, daemon: s.daemon}
	if s.daemon != nil {
		err = s.daemon.start(ctx, box)
	}
	if err == nil && s.network != nil {
		err = slot.attachNetwork(s.network)
	}
	if err == nil {
		err = box.RestorePriority()
	}
	if err != nil {
		slot.Close()
		return nil, err
	}
	return slot, nil
}

// Acquire returns no lazy slot while sandboxes fail. A refusal leaves a session on
// its decoy, but a lazy slot can fail after the handoff has been committed.
func (s *sandboxService) Acquire(ctx context.Context, binding protocol.Binding) (decoy.Slot, error) {
	if s.daemon != nil || s.hasStartFailed.Load() || s.hasBindFailed.Load() {
		return s.acquireSandbox(ctx, binding)
	}
	return newLazyShellSlot(func(ctx context.Context) (decoy.Slot, error) { return s.acquireSandbox(ctx, binding) }), nil
}

func (s *sandboxService) acquireSandbox(ctx context.Context, binding protocol.Binding) (decoy.Slot, error) {
	slot, err := s.takeSlot(ctx, binding.Login.User)
	if err != nil {
		return nil, err
	}
	err = slot.sandbox.Bind(binding)
	if err == nil && s.daemon != nil {
		err = s.daemon.bind(ctx, slot.sandbox)
	}
	if err == nil && slot.attachment != nil {
		err = slot.bindNetwork(binding)
	}
	if s.hasBindFailed.Store(err != nil); err != nil {
		slot.Close()
		return nil, fmt.Errorf("bind slot: %w", err)
	}
	return slot, nil
}

func (s *sandboxService) takeSlot(ctx context.Context, user string) (*sandboxSlot, error) {
	if s.daemon != nil || sandbox.HasIDRanges() || user == s.options.User {
		return s.pool.take(ctx)
	}
	// The only user id of a sandbox is fixed when it starts.
	options := s.options
	options.User = user
	return s.startSlot(ctx, options)
}

func (s *sandboxService) close() {
	s.pool.close()
	s.closeImages()
}

func (s *sandboxService) closeImages() {
	if s.options.SharedFiles != nil {
		s.options.SharedFiles.Close()
	}
	for _, layer := range s.options.Images {
		layer.Close()
	}
}

type sandboxSlot struct {
	sandbox *sandbox.Sandbox
	daemon  *installedDaemon
	// namespace and attachment are nil without Options.Network.
	namespace  *os.File
	attachment Attachment
	closeOnce  sync.Once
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

func (s *sandboxSlot) bindNetwork(binding protocol.Binding) error {
	if err := s.attachment.Bind(binding); err != nil {
		return err
	}
	s.sandbox.SetNetworkHook(func() {
		if err := s.attachment.AddInterface(); err != nil {
			slog.Warn("slot has no complete eth0", "error", err)
		}
	})
	return nil
}

func (s *sandboxSlot) Open(ctx context.Context, binding protocol.Binding) (protocol.Conn, error) {
	if s.daemon != nil {
		return s.daemon.openSession(ctx, s.sandbox, binding)
	}
	conn, err := s.sandbox.OpenShell(ctx, binding)
	if err != nil {
		return nil, err
	}
	return shell.DelimitTerminals(conn), nil
}

func (s *sandboxSlot) SetSpeculative(isSpeculative bool) { s.sandbox.SetYielding(isSpeculative) }

func (s *sandboxSlot) Close() (err error) {
	s.closeOnce.Do(func() {
		err = s.sandbox.Close()
		if s.attachment != nil {
			err = errors.Join(err, s.attachment.Close())
		}
		if s.namespace != nil {
			s.namespace.Close()
		}
	})
	return err
}
