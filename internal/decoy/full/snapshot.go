package full

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
)

// A snapshot has the format of an archive, but depends only on the image. It includes the files of a
// database's template, because each host makes its own with another system identifier.

// RestoreSnapshot is Restore for the untrusted result of decoy.SnapshotSlot or of ConvertArchive on any machine.
func (m *Machine) RestoreSnapshot(ctx context.Context, binding protocol.Binding, snapshot *bufio.Reader) (decoy.Slot, error) {
	found, err := m.findService(binding.Protocol)
	if err != nil {
		return nil, err
	}
	return found.restoreSnapshot(ctx, binding, snapshot)
}

// ConvertArchive writes the snapshot of a saved slot, without running its programs. Its other arguments are those of Restore.
func (m *Machine) ConvertArchive(ctx context.Context, binding protocol.Binding, archive *bufio.Reader, snapshot io.Writer) error {
	found, err := m.findService(binding.Protocol)
	if err != nil {
		return err
	}
	return found.convertArchive(ctx, binding, archive, snapshot)
}

// computeImageDigest is equal on hosts that have the same packages and accounts, and run server in the same way.
// The digest of an image's file would differ between two builds, and a guest does not have that file.
func computeImageDigest(base *sandbox.Layer, server *installedDaemon) string {
	digest := sha256.New()
	fmt.Fprintln(digest, sandbox.HasIDRanges(), server != nil)
	for _, name := range []string{"var/lib/dpkg/status", "etc/passwd", "etc/group"} {
		content, _ := fs.ReadFile(base.Files, name) // an image need not have it
		fmt.Fprintln(digest, len(content))
		digest.Write(content)
	}
	return fmt.Sprintf("%x", digest.Sum(nil)[:8])
}

func getBaseLayer(layers []*sandbox.Layer) *sandbox.Layer { return layers[len(layers)-1] }

func writeSnapshot(ctx context.Context, box *sandbox.Sandbox, server *installedDaemon, header sandboxHeader, snapshot io.Writer) error {
	header.Layers, header.ImageDigest = nil, computeImageDigest(getBaseLayer(box.ListLayers()), server)
	line, err := exactjson.Marshal(header)
	if err != nil {
		return err
	}
	if _, err := snapshot.Write(append(line, '\n')); err != nil {
		return err
	}
	if len(box.ListLayers()) == 1 { // It has no template.
		return box.Snapshot(ctx, "", snapshot)
	}
	return box.Snapshot(ctx, server.templateDirectory, snapshot)
}

// WriteSnapshot implements decoy.SnapshotSlot. A database recovers from the result as from a power loss.
func (s *sandboxSlot) WriteSnapshot(ctx context.Context, hasSession bool, snapshot io.Writer) error {
	var serverPrograms []string
	servers := s.listServers()
	for _, server := range servers {
		if serverPrograms = append(serverPrograms, server.daemon.program); server.daemon.resumeScript == "" {
			return errors.ErrUnsupported
		}
	}
	header := sandboxHeader{StoppedServers: s.listStoppedServers(servers), ShownUsage: new(s.sandbox.ReadShownUsage())}
	if len(servers) > 0 {
		hasOnlyServers := !hasSession && !s.hasForeignProgram(servers)
		if hasOnlyServers { // Another program could fill the reserve during the flush.
			defer s.sandbox.GrantDiskReserve(ctx)()
		}
		flush := serverFlush{slot: s, header: &header, canRestart: hasOnlyServers || !hasSession && !s.hasPostgresClient.Load()}
		defer flush.finishFlush()
		if err := flush.flushServers(ctx, servers); err != nil {
			return err
		}
	}
	err := s.sandbox.RunFrozen(ctx, serverPrograms, func() (err error) {
		header.IsShutDown = !s.sandbox.IsIdle(ctx)
		if header.Kernel, err = s.sandbox.ReadKernelState(ctx); err != nil {
			return err
		}
		s.addSlotState(&header)
		return writeSnapshot(ctx, s.sandbox, s.origin.daemon, header, snapshot)
	})
	if errors.Is(err, sandbox.ErrWoken) {
		return decoy.ErrSnapshotTorn
	}
	return err
}

// WriteSnapshot implements decoy.SnapshotSlot.
func (s *speculativeSlot) WriteSnapshot(ctx context.Context, hasSession bool, snapshot io.Writer) error {
	slot, err := s.ensureSlot(ctx)
	if err != nil {
		return err
	}
	return slot.WriteSnapshot(ctx, hasSession, snapshot)
}

func (s *sandboxService) convertArchive(ctx context.Context, binding protocol.Binding, archive *bufio.Reader, snapshot io.Writer) error {
	header, box, err := s.unpackArchive(ctx, binding, archive)
	if err != nil {
		return err
	}
	header.applyUsage(box)
	header.ShownUsage = new(box.ReadShownUsage()) // The snapshot also has the files of a template.
	return errors.Join(writeSnapshot(ctx, box, s.daemon, header, snapshot), box.Close())
}

func (s *sandboxService) restoreSnapshot(ctx context.Context, binding protocol.Binding, snapshot *bufio.Reader) (decoy.Slot, error) {
	var header sandboxHeader
	if err := ReadHeader(snapshot, &header); err != nil {
		return nil, err
	}
	base := getBaseLayer(s.options.Layers)
	if expected := computeImageDigest(base, s.daemon); header.ImageDigest != expected {
		return nil, fmt.Errorf("the snapshot needs the image %.16q, and this host has %q", header.ImageDigest, expected)
	}
	box, err := s.unpackFiles(ctx, binding, []*sandbox.Layer{base}, snapshot)
	if err != nil {
		return nil, err
	}
	return s.startRestoredSlot(ctx, box, binding, header)
}

// WriteSnapshot implements decoy.SnapshotSlot.
func (s *builtinSlot) WriteSnapshot(ctx context.Context, _ bool, snapshot io.Writer) error {
	return s.Save(ctx, func(write func(io.Writer) error) error { return write(snapshot) })
}

func (s builtinService) restoreSnapshot(ctx context.Context, binding protocol.Binding, snapshot *bufio.Reader) (decoy.Slot, error) {
	return s.restoreSlot(ctx, binding, snapshot)
}

func (builtinService) convertArchive(_ context.Context, _ protocol.Binding, archive *bufio.Reader, snapshot io.Writer) error {
	_, err := io.Copy(snapshot, archive)
	return err
}
