package full

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
)

// A snapshot has the format of an archive, but depends only on the image. It includes the files of a
// database's template, because each host makes its own with another system identifier.

// flushTimeout bounds a flush or a dumpScript, for which a login may have to wait.
const flushTimeout = 3 * time.Second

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
	if server == nil {
		return box.Snapshot(ctx, "", snapshot)
	}
	return box.Snapshot(ctx, server.templateDirectory, snapshot)
}

// WriteSnapshot implements decoy.SnapshotSlot. A database recovers from the result as from a power loss.
func (s *sandboxSlot) WriteSnapshot(ctx context.Context, hasSession bool, snapshot io.Writer) (err error) {
	var serverPrograms []string
	servers, shownUsage := s.listServers(), s.sandbox.ReadShownUsage()
	for _, server := range servers {
		d := server.daemon
		if serverPrograms = append(serverPrograms, d.program); d.resumeScript == "" {
			return errors.ErrUnsupported
		}
		switch needsStop, flushErr := server.flushServer(ctx); {
		case flushErr != nil:
			return flushErr
		case !needsStop:
			continue
		case hasSession || s.hasPostgresClient.Load() && s.hasForeignProgram(servers):
			return decoy.ErrSlotBusy
		}
		if err := d.stop(ctx, s.sandbox, "KEEPS_CONFIGURATION=true"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, d.resume(ctx, s.sandbox)) }()
	}
	hasDump, err := dumpMemory(ctx, servers)
	if err != nil {
		return err
	}
	err = s.sandbox.RunFrozen(ctx, serverPrograms, func() (err error) {
		header := sandboxHeader{IsShutDown: !s.sandbox.IsIdle(ctx), HasDump: hasDump, StoppedServers: s.listStoppedServers(servers), ShownUsage: &shownUsage}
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

// flushServer moves confirmed writes from the server's memory to its files, unless only a stop does that.
func (s *slotService) flushServer(ctx context.Context) (needsStop bool, _ error) {
	d := s.daemon
	if output, err := s.runFlushScript(ctx, d.unloggedScript); err != nil || output == "stop" || d.dialect == nil {
		return output == "stop", err
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	s.logins.mutex.RLock()
	defer s.logins.mutex.RUnlock()
	if err := s.runAsAdministrator(ctx, d.defaultLogin, d.dialect.flush); err != nil {
		return false, fmt.Errorf("flush %s: %w", d.program, err)
	}
	return false, nil
}

func dumpMemory(ctx context.Context, servers []*slotService) (hasDump bool, _ error) {
	for _, server := range servers {
		output, err := server.runFlushScript(ctx, server.daemon.dumpScript)
		if err != nil {
			return false, err
		}
		hasDump = hasDump || output == "dumped"
	}
	return hasDump, nil
}

// runFlushScript does nothing if scriptName is empty.
func (s *slotService) runFlushScript(ctx context.Context, scriptName string) (output string, _ error) {
	if scriptName == "" {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	printed, err := s.runLoginScript(ctx, s.daemon, scriptName)
	if err != nil {
		return "", fmt.Errorf("flush %s: %w", s.daemon.program, err)
	}
	return strings.TrimSpace(string(printed)), nil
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
