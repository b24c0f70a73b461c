package full

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
)

// A snapshot depends only on the image. It includes the files of a database's template, because each host makes
// its own with another system identifier. Those of release 5e986ed4 have the format of an archive.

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

// finishSnapshot writes the part that no program can change.
func finishSnapshot(layers []*sandbox.Layer, server *installedDaemon, header sandboxHeader, snapshot io.Writer) error {
	commit, err := encodeCommit(header)
	if err == nil && len(layers) > 1 {
		err = writeTemplateChanges(layers[0].Files, server.templateDirectory, newChangeWriter(snapshot))
	}
	if err == nil {
		_, err = snapshot.Write(commit)
	}
	return err
}

// WriteSnapshot implements decoy.SnapshotSlot. A database recovers from the result as from a power loss.
func (s *sandboxSlot) WriteSnapshot(ctx context.Context, hasSession bool, snapshot io.Writer) error {
	return s.records.writeSnapshot(func() ([]byte, error) {
		_, state, err := s.buildRecordHeader() // A later difference only costs a record.
		return state, errors.Join(err, s.writeFrozenSnapshot(ctx, hasSession, snapshot))
	})
}

func (s *sandboxSlot) writeFrozenSnapshot(ctx context.Context, hasSession bool, snapshot io.Writer) error {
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
		if _, err := snapshot.Write(encodeSnapshotPrefix(s.origin.getImageDigest())); err != nil {
			return err
		}
		return s.sandbox.Snapshot(ctx, s.buildScanRequest(), snapshot)
	})
	if errors.Is(err, sandbox.ErrWoken) {
		return decoy.ErrSnapshotTorn
	} else if err != nil {
		return err
	}
	return finishSnapshot(s.sandbox.ListLayers(), s.origin.daemon, header, snapshot)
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
	if _, err = snapshot.Write(encodeSnapshotPrefix(computeImageDigest(getBaseLayer(box.ListLayers()), s.daemon))); err == nil {
		err = box.Snapshot(ctx, sandbox.ScanRequest{DropsBaseline: true}, snapshot)
	}
	if err == nil {
		err = finishSnapshot(box.ListLayers(), s.daemon, header, snapshot)
	}
	return errors.Join(err, box.Close())
}

func (s *sandboxService) restoreSnapshot(ctx context.Context, binding protocol.Binding, snapshot *bufio.Reader) (decoy.Slot, error) {
	var header sandboxHeader
	if err := ReadHeader(snapshot, &header); err != nil {
		return nil, err
	}
	if expected := s.getImageDigest(); header.ImageDigest != expected {
		return nil, fmt.Errorf("the snapshot needs the image %.16q, and this host has %q", header.ImageDigest, expected)
	}
	var box *sandbox.Sandbox
	var err error
	if options := s.buildRestoreOptions(binding, []*sandbox.Layer{getBaseLayer(s.options.Layers)}); header.HasChanges {
		box, err = sandbox.RestoreChanges(ctx, options, func(guest io.Writer) (err error) {
			header, err = s.machine.copyChanges(guest, snapshot)
			return err
		})
	} else {
		box, err = sandbox.Restore(ctx, options, snapshot)
	}
	if err != nil {
		return nil, err
	}
	return s.startRestoredSlot(ctx, box, binding, header)
}

// WriteSnapshot implements decoy.SnapshotSlot.
func (s *builtinSlot) WriteSnapshot(_ context.Context, _ bool, snapshot io.Writer) error {
	return s.records.writeSnapshot(func() ([]byte, error) {
		state, err := s.marshalState()
		if err == nil {
			_, err = snapshot.Write(state)
		}
		return state, err
	})
}

func (s builtinService) restoreSnapshot(ctx context.Context, binding protocol.Binding, snapshot *bufio.Reader) (decoy.Slot, error) {
	return s.restoreSlot(ctx, binding, snapshot)
}

func (builtinService) convertArchive(_ context.Context, _ protocol.Binding, archive *bufio.Reader, snapshot io.Writer) error {
	_, err := io.Copy(snapshot, archive)
	return err
}
