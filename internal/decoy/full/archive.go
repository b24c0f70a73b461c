package full

import (
	"bufio"
	"cmp"
	"context"
	"encoding"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
)

// sandboxHeader is the first line of the archive of a sandboxed slot. Its files follow.
type sandboxHeader struct {
	// An archive has Layers, which are files of its host. A snapshot has ImageDigest instead.
	Layers      []layerVersion `json:"layers"`
	ImageDigest string         `json:"image,omitempty"`
	// HasChanges is set if control.FileChange follows, instead of control.ArchiveEntry.
	HasChanges   bool                `json:"changes,omitempty"`
	Users        []string            `json:"users"`
	HasInterface bool                `json:"interface"`
	Kernel       sandbox.KernelState `json:"kernel"`
	// IsShutDown makes the restored slot show a reboot. BootTime is that of an earlier one.
	IsShutDown bool      `json:"shut_down,omitempty"`
	BootTime   time.Time `json:"boot_time,omitzero"`
	// AddedServices has the protocols that the slot has started besides its own, and AddedUsers what Users has for that.
	AddedServices []string            `json:"added_services,omitempty"`
	AddedUsers    map[string][]string `json:"added_users,omitempty"`
	// StoppedServers has the protocols whose daemon the visit has ended. Only a reboot starts them.
	StoppedServers []string `json:"stopped_servers,omitempty"`
	// HiddenUsage is that of the sandbox. ShownUsage overrides it, and is nil in the record of a running slot.
	HiddenUsage sandbox.DiskUsage  `json:"hidden_usage,omitzero"`
	ShownUsage  *sandbox.DiskUsage `json:"shown_usage,omitempty"`
	// HasDump is set if the result of a server's dumpScript has all confirmed writes.
	HasDump bool `json:"dump,omitempty"`
	// HasUnloggedDump is set after dumpUnloggedTables.
	HasUnloggedDump bool `json:"unlogged_dump,omitempty"`
	// UnflushedServers has the protocols whose files may lack committed rows. Only the visit starts them again.
	UnflushedServers []string `json:"unflushed_servers,omitempty"`
	// CrashDumpID is random. If the files have it, a dumpScript has succeeded after the crash of the host's process.
	CrashDumpID string `json:"crash_dump_id,omitempty"`
}

// listDumpVariables returns the environment of a rebootScript or loadScript.
func (h sandboxHeader) listDumpVariables() []string {
	return []string{fmt.Sprint("HAS_DUMP=", h.HasDump), fmt.Sprint("HAS_UNLOGGED_DUMP=", h.HasUnloggedDump), "CRASH_DUMP_ID=" + h.CrashDumpID}
}

// applyUsage makes df in box show what it did in the saved slot.
func (h sandboxHeader) applyUsage(box *sandbox.Sandbox) {
	if box.SetHiddenUsage(h.HiddenUsage); h.ShownUsage != nil {
		box.SetShownUsage(*h.ShownUsage)
	}
}

// layerVersion tells a layer from one that was made again at its path.
type layerVersion struct {
	Path             string `json:"path"`
	ModificationTime int64  `json:"time"`
}

func describeLayer(layerPath string) (layerVersion, error) {
	status, err := os.Stat(layerPath)
	if err != nil {
		return layerVersion{}, err
	}
	return layerVersion{layerPath, status.ModTime().UnixNano()}, nil
}

// Save implements decoy.SavableSlot. It shuts a server down, since a recovery from a
// crash would empty unlogged tables and advance sequences.
func (s *sandboxSlot) Save(ctx context.Context, store decoy.StoreFunc) (err error) {
	servers := s.listServers()
	if s.hasForeignProgram(servers) {
		return decoy.ErrSlotBusy
	}
	header, err := s.encodeHeader(ctx, sandboxHeader{StoppedServers: s.listStoppedServers(servers)})
	if err != nil {
		return err
	}
	if len(servers) > 0 {
		defer s.sandbox.GrantDiskReserve(ctx)()
	}
	defer s.sandbox.SetShownUsage(s.sandbox.ReadShownUsage()) // A restart copies files from the template.
	for _, server := range servers {
		if err := server.daemon.stop(ctx, s.sandbox); err != nil {
			return err
		}
		defer func() {
			if err != nil {
				err = errors.Join(err, server.daemon.resume(ctx, s.sandbox))
			}
		}()
	}
	return storeSandbox(ctx, store, header, s.sandbox.Save)
}

// ShutDown implements decoy.RebootableSlot.
func (s *sandboxSlot) ShutDown(ctx context.Context, store decoy.StoreFunc) error {
	s.sandbox.GrantDiskReserve(ctx)                // The slot is closed afterwards.
	hasDump, _ := dumpMemory(ctx, s.listServers()) // The files of a broken server are saved too.
	header, err := s.encodeHeader(ctx, sandboxHeader{IsShutDown: true, HasDump: hasDump})
	if err != nil {
		return err
	}
	// The programs end outside of store, which admits few writers at a time.
	if err := s.sandbox.ShutDown(ctx, s.getExitTimeout()); err != nil {
		return err
	}
	return storeSandbox(ctx, store, header, s.sandbox.Save)
}

// getExitTimeout is longer for a database, whose recovery from a crash would empty unlogged tables.
func (s *sandboxSlot) getExitTimeout() time.Duration {
	if len(s.listDatabases()) > 0 {
		return 20 * time.Second
	}
	return 3 * time.Second
}

func storeSandbox(ctx context.Context, store decoy.StoreFunc, header []byte, saveFiles func(context.Context, io.Writer) error) error {
	return store(func(archive io.Writer) error {
		if _, err := archive.Write(append(header, '\n')); err != nil {
			return err
		}
		return saveFiles(ctx, archive)
	})
}

func (s *sandboxSlot) encodeHeader(ctx context.Context, header sandboxHeader) (_ []byte, err error) {
	if header.Kernel, err = s.sandbox.ReadKernelState(ctx); err != nil {
		return nil, err
	}
	header.ShownUsage = new(s.sandbox.ReadShownUsage())
	return s.completeHeader(header)
}

func (s *sandboxSlot) addSlotState(header *sandboxHeader) {
	header.HasInterface, header.BootTime, header.HiddenUsage = s.hasInterface.Load(), s.bootTime, s.sandbox.GetHiddenUsage()
	for _, service := range s.listServices()[1:] {
		header.AddedServices = append(header.AddedServices, service.protocolName)
	}
	for _, service := range s.listServices() {
		if service.mayLackRows && !slices.ContainsFunc(s.sandbox.ListPrograms(), service.isOwnProgram) {
			header.UnflushedServers = append(header.UnflushedServers, service.protocolName)
		}
	}
	header.AddedUsers = map[string][]string{}
	for key := range s.users.Range {
		if user := key.(loginUser); user.protocolName == s.origin.protocolName {
			header.Users = append(header.Users, user.name)
		} else {
			header.AddedUsers[user.protocolName] = append(header.AddedUsers[user.protocolName], user.name)
		}
	}
}

func (s *sandboxSlot) completeHeader(header sandboxHeader) ([]byte, error) {
	s.addSlotState(&header)
	for _, layer := range s.sandbox.ListLayers() {
		version, err := describeLayer(layer.GetPath())
		if err != nil {
			return nil, err
		}
		header.Layers = append(header.Layers, version)
	}
	return exactjson.Marshal(header)
}

// Save implements decoy.SavableSlot.
func (s *speculativeSlot) Save(ctx context.Context, store decoy.StoreFunc) error {
	s.hasUnsafeInput.Store(true) // a slot whose server has stopped cannot be reused
	slot, err := s.ensureSlot(ctx)
	if err != nil {
		return err
	}
	return slot.Save(ctx, store)
}

// ShutDown implements decoy.RebootableSlot.
func (s *speculativeSlot) ShutDown(ctx context.Context, store decoy.StoreFunc) error {
	s.hasUnsafeInput.Store(true)
	slot, err := s.ensureSlot(ctx)
	if err != nil {
		return err
	}
	return slot.ShutDown(ctx, store)
}

// restoreSlot uses the layers of the saved slot, even if the machine now has another image.
func (s *sandboxService) restoreSlot(ctx context.Context, binding protocol.Binding, archive *bufio.Reader) (decoy.Slot, error) {
	header, box, err := s.unpackArchive(ctx, binding, archive)
	if err != nil {
		return nil, err
	}
	return s.startRestoredSlot(ctx, box, binding, header)
}

// unpackArchive returns a sandbox that runs no program.
func (s *sandboxService) unpackArchive(ctx context.Context, binding protocol.Binding, archive *bufio.Reader) (header sandboxHeader, _ *sandbox.Sandbox, _ error) {
	if err := ReadHeader(archive, &header); err != nil {
		return header, nil, err
	}
	layers, err := openSavedLayers(header.Layers)
	if err != nil {
		return header, nil, err
	}
	box, err := sandbox.Restore(ctx, s.buildRestoreOptions(binding, layers), archive)
	return header, box, err
}

const maxHeaderSize = 4 << 20

var errLargeHeader = fmt.Errorf("the archive's header exceeds %d bytes", maxHeaderSize)

// ReadHeader decodes the line of JSON with which an archive or a snapshot begins.
func ReadHeader(archive *bufio.Reader, header any) error {
	var line []byte
	for len(line) < maxHeaderSize {
		part, err := archive.ReadSlice('\n')
		if line = append(line, part...); !errors.Is(err, bufio.ErrBufferFull) {
			return cmp.Or(err, exactjson.Unmarshal(line, header))
		}
	}
	return errLargeHeader
}

func (s *sandboxService) buildRestoreOptions(binding protocol.Binding, layers []*sandbox.Layer) sandbox.Options {
	options := s.options
	if options.Layers = layers; s.daemon == nil {
		options.User = binding.Login.User
	}
	return options
}

func (s *sandboxService) startRestoredSlot(ctx context.Context, box *sandbox.Sandbox, binding protocol.Binding, header sandboxHeader) (decoy.Slot, error) {
	slot := s.newSlot(box)
	slot.bootTime = header.BootTime
	slot.hasSession.Store(true)
	if header.IsShutDown {
		slot.bootTime, header.Kernel.LastPID = time.Now().Add(-hostmodel.ServerStartDelay).Truncate(time.Second), 0
	}
	header.Kernel.Hostname = cmp.Or(header.Kernel.Hostname, binding.Hostname)
	binding = slot.applyBootTime(binding)
	if err := s.resumeSlot(ctx, slot, binding, header); err != nil {
		return nil, errors.Join(err, slot.Close())
	}
	return slot, nil
}

// ErrLayerReplaced reports that a saved slot can never be restored on this host.
var ErrLayerReplaced = errors.New("the layer has been removed or replaced")

func openSavedLayers(versions []layerVersion) (layers []*sandbox.Layer, err error) {
	for _, expected := range versions {
		switch actual, err := describeLayer(expected.Path); {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return nil, err
		case actual != expected:
			return nil, fmt.Errorf("%w: %s", ErrLayerReplaced, expected.Path)
		}
		layer, err := sandbox.OpenLayer(expected.Path)
		if err != nil {
			return nil, err
		}
		layers = append(layers, layer)
	}
	return layers, nil
}

func (s *sandboxService) resumeSlot(ctx context.Context, slot *sandboxSlot, binding protocol.Binding, header sandboxHeader) error {
	slot.binding = binding // loadRows may need its addresses and passwords.
	if err := slot.resumeServers(ctx, binding, header); err != nil {
		return err
	}
	if s.network != nil {
		if err := slot.attachNetwork(s.network); err != nil {
			return err
		}
	}
	binding.Seed = rand.Uint64() // the original one would repeat the kernel's UUIDs
	if err := slot.bindIdentity(ctx, binding); err != nil {
		return err
	}
	if header.HasInterface && slot.attachment != nil {
		slot.addInterface()
	}
	for _, user := range header.Users {
		slot.addUser(loginUser{s.protocolName, user})
	}
	for protocolName, users := range header.AddedUsers {
		for _, user := range users {
			slot.addUser(loginUser{protocolName, user})
		}
	}
	header.applyUsage(slot.sandbox)
	slot.sandbox.ApplyDiskQuota(ctx, slices.ContainsFunc(slot.listServices(), func(service *slotService) bool { return databaseDaemons[service.protocolName] != nil }))
	s.setDestination(slot, binding)
	slot.publishRecording()
	if err := slot.sandbox.SetKernelState(ctx, header.Kernel); err != nil || !header.IsShutDown {
		return err
	}
	return slot.sandbox.CompleteReboot(ctx, binding)
}

func (s *sandboxSlot) applyBootTime(binding protocol.Binding) protocol.Binding {
	if !s.bootTime.IsZero() {
		binding.BootTime = s.bootTime
	}
	return binding
}

// Save implements decoy.SavableSlot.
func (s *builtinSlot) Save(_ context.Context, store decoy.StoreFunc) error {
	state, err := s.marshalState()
	if err != nil {
		return err
	}
	return store(func(archive io.Writer) error {
		_, err := archive.Write(state)
		return err
	})
}

func (s builtinService) restoreSlot(_ context.Context, binding protocol.Binding, archive *bufio.Reader) (decoy.Slot, error) {
	slot := s.newSlot(binding)
	server, ok := slot.server.(encoding.BinaryUnmarshaler)
	if !ok {
		return nil, errors.Join(errors.ErrUnsupported, slot.Close())
	}
	const maxStateSize = 64 << 20
	state, err := io.ReadAll(io.LimitReader(archive, maxStateSize))
	if err := cmp.Or(err, server.UnmarshalBinary(state)); err != nil {
		return nil, errors.Join(err, slot.Close())
	}
	return slot, nil
}
