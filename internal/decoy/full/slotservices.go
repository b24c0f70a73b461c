package full

import (
	"archive/tar"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path"
	"regexp"
	"slices"
	"sync"

	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
)

// A slot comes from the pool of one protocol. The other servers of its address are imitated until
// a session, a local client or a command needs them, so a visit pays only for those that it uses.

// slotService serves one protocol in a slot.
type slotService struct {
	*sandboxSlot
	protocolName string
	// daemon is nil if the guest serves the shell itself.
	daemon *installedDaemon
	logins loginState
	// mayLackRows is set if a restore has left the server down for that reason.
	mayLackRows  bool
	asyncCommits asyncCommitState
}

// serviceList has the services of a slot. It is safe for concurrent use.
type serviceList struct {
	// startMutex admits one start at a time.
	startMutex sync.Mutex
	mutex      sync.Mutex
	// started begins with the service of the slot's pool. Its elements never change.
	started []*slotService
}

func (s *sandboxService) newSlot(box *sandbox.Sandbox) *sandboxSlot {
	slot := &sandboxSlot{sandbox: box, origin: s}
	slot.addService(s)
	return slot
}

func (s *sandboxSlot) listServices() []*slotService {
	s.services.mutex.Lock()
	defer s.services.mutex.Unlock()
	return s.services.started
}

// listServers returns the services that have a daemon. If the slot has a shell, that may have ended some, which are left out.
func (s *sandboxSlot) listServers() []*slotService {
	services, programs := s.listServices(), sync.OnceValue(s.sandbox.ListPrograms)
	return slices.DeleteFunc(slices.Clone(services), func(service *slotService) bool {
		return service.daemon == nil || len(services) > 1 && !slices.ContainsFunc(programs(), service.isOwnProgram)
	})
}

// listStoppedServers returns the protocols of the daemons that are not among servers.
func (s *sandboxSlot) listStoppedServers(servers []*slotService) (protocolNames []string) {
	for _, service := range s.listServices() {
		if service.daemon != nil && !slices.Contains(servers, service) {
			protocolNames = append(protocolNames, service.protocolName)
		}
	}
	return protocolNames
}

// listDatabases returns those that the slot runs or may start.
func (s *sandboxSlot) listDatabases() (databases []*installedDaemon) {
	for name := range databaseDaemons {
		isListed := slices.ContainsFunc(s.binding.Listeners, func(listener protocol.Listener) bool { return listener.Protocol == name })
		if !isListed && s.findService(name) == nil {
			continue
		}
		if source, err := s.origin.machine.findSandboxService(name); err == nil {
			databases = append(databases, source.daemon)
		}
	}
	return databases
}

func (s *slotService) isOwnProgram(program sandbox.Program) bool {
	return s.daemon != nil && program.Name == path.Base(s.daemon.program)
}

// hasForeignProgram reports whether the slot runs a program that belongs to none of servers.
func (s *sandboxSlot) hasForeignProgram(servers []*slotService) bool {
	return slices.ContainsFunc(s.sandbox.ListPrograms(), func(program sandbox.Program) bool {
		return !slices.ContainsFunc(servers, func(server *slotService) bool { return server.isOwnProgram(program) })
	})
}

// findService returns nil if the service has not been started.
func (s *sandboxSlot) findService(protocolName string) *slotService {
	for _, service := range s.listServices() {
		if service.protocolName == protocolName {
			return service
		}
	}
	return nil
}

// addService returns the existing service, if the slot has one.
func (s *sandboxSlot) addService(source *sandboxService) *slotService {
	s.services.mutex.Lock()
	defer s.services.mutex.Unlock()
	index := slices.IndexFunc(s.services.started, func(service *slotService) bool { return service.protocolName == source.protocolName })
	if index >= 0 {
		return s.services.started[index]
	}
	added := &slotService{sandboxSlot: s, protocolName: source.protocolName, daemon: source.daemon}
	if s.services.started = append(s.services.started, added); added.daemon != nil {
		s.sandbox.RemoveImitation(added.protocolName)
	}
	return added
}

// ensureService starts the server of protocolName if necessary. A start outlasts its caller, since others may need it too.
func (s *sandboxSlot) ensureService(protocolName string) (*slotService, error) {
	if service := s.findService(protocolName); service != nil {
		return service, nil
	}
	source, err := s.origin.machine.findSandboxService(protocolName)
	if err != nil {
		return nil, err
	}
	if source.daemon == nil {
		return s.addService(source), nil
	}
	s.services.startMutex.Lock()
	defer s.services.startMutex.Unlock()
	if service := s.findService(protocolName); service != nil {
		return service, nil
	}
	if err := s.startServer(source); err != nil {
		return nil, fmt.Errorf("start %s: %w", source.daemon.program, err)
	}
	return s.addService(source), s.recovery.updateRecord()
}

// imageShell runs the scripts of a late start, which follows the visit's writes.
const imageShell = "/usr/bin/bash"

func (s *sandboxSlot) startServer(source *sandboxService) error {
	ctx, cancel := context.WithTimeout(s.sandbox.GetContext(), startTimeout)
	defer cancel()
	defer s.sandbox.GrantDiskReserve(ctx)()
	defer s.sandbox.SetShownUsage(s.sandbox.ReadShownUsage())
	d := source.daemon
	if d.bindScript != "" {
		return s.sandbox.ReplaceImitation(ctx, s.binding, source.protocolName, d.buildCommand(d.startScript), d.buildCommand(d.bindScript))
	}
	s.installedTemplates.Store(source, true)
	template, err := fs.Sub(source.options.Layers[0].Files, d.templateDirectory)
	if err != nil {
		return err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	go func() { // After an error, tar fails on the truncated archive.
		defer writer.Close()
		archive := tar.NewWriter(writer)
		if archive.AddFS(template) == nil {
			archive.Close()
		}
	}()
	install := sandbox.Command{
		Script: "tar --extract --preserve-permissions --directory=/" + d.templateDirectory, User: d.user, Stdin: reader,
		ImagePrograms: []string{imageShell, "/usr/bin/tar"},
	}
	start := d.buildCommand(d.startScript)
	start.ImagePrograms = []string{imageShell}
	if err := s.sandbox.ReplaceImitation(ctx, s.binding, source.protocolName, install, start); err != nil {
		return err
	}
	d.restoreDirectoryTime(ctx, s.sandbox)
	d.seedDatabase(ctx, s.sandbox, s.binding)
	return nil
}

// startDatabases starts each imitated database of the slot's address for which isNeeded holds.
func (s *sandboxSlot) startDatabases(isNeeded func(*daemon) bool) {
	for _, listener := range s.binding.Listeners {
		if server := databaseDaemons[listener.Protocol]; server != nil && s.findService(listener.Protocol) == nil && isNeeded(server) {
			if _, err := s.ensureService(listener.Protocol); err != nil {
				slog.Warn("a slot lacks a server of its address", "session", s.binding.SessionID, "error", err)
			}
		}
	}
}

// prepareConnection is intercept.Hooks.PrepareConnection.
func (s *sandboxSlot) prepareConnection(clientName string, destination netip.AddrPort) {
	address := destination.Addr()
	isLocal := address.IsLoopback() || address.IsUnspecified() || address == s.binding.Target.Addr()
	isClientOf := func(server *daemon) bool {
		return server.clientName.MatchString(clientName) || isLocal && destination.Port() == server.port
	}
	if isClientOf(&postgresDaemon) {
		s.hasPostgresClient.Store(true)
	}
	s.startDatabases(isClientOf)
	for _, service := range s.listServices() {
		if d := service.daemon; d != nil && d.dialect != nil && isClientOf(d.daemon) {
			service.prepareLocalClients()
		}
	}
}

// shallowListing matches an ls of /var/lib that does not descend into a data directory.
var shallowListing = regexp.MustCompile(`\bls( +-[a-zA-QS-Z1]+)* +/var/lib/? *($|[;|&\n]|2?>)`)

// preparingConn is a shell session that starts a database before a command that may read its files.
type preparingConn struct {
	protocol.Conn
	slot *sandboxSlot
	user string
}

func (c preparingConn) Write(inputs ...protocol.Message) error {
	start := 0
	for index, input := range inputs {
		if input.Command == "" || input.Has(protocol.Emulated) {
			continue
		}
		if start < index {
			if err := c.Conn.Write(inputs[start:index]...); err != nil {
				return err
			}
		}
		start = index
		c.slot.startDatabases(func(server *daemon) bool {
			return c.user == server.user || server.fileReference.MatchString(shallowListing.ReplaceAllString(input.Command, ";"))
		})
	}
	return c.Conn.Write(inputs[start:]...)
}
