package sandbox

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox/layout"
	"decoysplice/internal/protocol"
)

const sshPort = 22

// imitatedListener stands for that of a server which does not run in the sandbox.
type imitatedListener struct {
	protocol.Listener
	socket net.Listener
	inode  uint64
}

// imitations has the listeners of a sandbox's imitated servers. It is safe for concurrent use.
type imitations struct {
	mutex     sync.Mutex
	listeners []imitatedListener
	// realProtocols are those whose server runs in the sandbox.
	realProtocols []string
}

// serveListenerLocked takes ownership of socket. It sends greeting on each
// connection, which it closes when the client has answered.
func (s *instance) serveListenerLocked(description protocol.Listener, socket net.Listener, greeting string) {
	const connectionLimit, loginTimeout, maxAnswerSize = 8, 2 * time.Minute, 255
	var status unix.Stat_t
	if raw, err := socket.(*net.TCPListener).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // A failure changes only what ss shows.
			_, _ = unix.Fstat(int(descriptor), &status), unix.Listen(int(descriptor), cmp.Or(backlogs[description.Protocol], 128))
		})
	}
	socket = netutil.LimitListener(socket, connectionLimit)
	s.imitations.listeners = append(s.imitations.listeners, imitatedListener{description, socket, status.Ino})
	context.AfterFunc(s.guestContext, func() { socket.Close() })
	go func() {
		for {
			conn, err := socket.Accept()
			if err != nil {
				return
			}
			go func() { // an error only ends the connection early
				defer conn.Close()
				_ = conn.SetDeadline(time.Now().Add(loginTimeout))
				_, _ = io.WriteString(conn, greeting)
				_, _ = conn.Read(make([]byte, maxAnswerSize))
			}()
		}
	}()
}

// serveSSHBanner takes ownership of the listener with descriptor.
func (s *instance) serveSSHBanner(descriptor int) error {
	file := os.NewFile(uintptr(descriptor), "listener")
	defer file.Close()
	socket, err := net.FileListener(file)
	if err != nil {
		return err
	}
	s.imitations.mutex.Lock()
	defer s.imitations.mutex.Unlock()
	s.serveListenerLocked(protocol.Listener{Port: sshPort, Protocol: "ssh"}, socket, s.options.SSHBanner)
	return nil
}

func (s *instance) formatGreeting(protocolName, hostname string) string {
	const telnetOptions = "\xff\xfd\x18\xff\xfd\x20\xff\xfd\x23\xff\xfd\x27"
	return map[string]string{"ssh": s.options.SSHBanner, "smtp": "220 " + hostname + " ESMTP Postfix (Debian/GNU)\r\n", "telnet": telnetOptions}[protocolName]
}

// openListeners imitates binding.Listeners. It leaves out a port that is in use.
func (s *Sandbox) openListeners(binding protocol.Binding) {
	// The sinkhole can then listen on the same port, at the address that a program dials.
	settings := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		})
	}}
	settings.SetMultipathTCP(false)
	file, err := s.OpenNetworkNamespace()
	if err != nil {
		return // The guest has exited.
	}
	defer file.Close()
	s.imitations.mutex.Lock()
	defer s.imitations.mutex.Unlock()
	err = namespace.Run(file, func() error {
		for _, listener := range binding.Listeners {
			if slices.Contains(s.imitations.realProtocols, listener.Protocol) && listener.Port == standardPorts[listener.Protocol] {
				continue
			}
			for _, network := range []string{"tcp4", "tcp6"} {
				if socket, err := settings.Listen(s.ctx, network, fmt.Sprint(":", listener.Port)); err == nil {
					s.serveListenerLocked(listener, socket, s.formatGreeting(listener.Protocol, binding.Hostname))
				}
			}
		}
		return nil
	})
	if err != nil {
		slog.Warn("slot lacks the listeners of its address", "error", err)
	}
}

var backlogs = map[string]int{"mysql": 80, "postgres": 244, "smtp": 100, "telnet": 10}

// standardPorts has the ports of the servers that can replace an imitation.
var standardPorts = map[string]uint16{"ssh": sshPort, "mysql": 3306, "postgres": 5432}

// describeImitations returns the imitated processes of binding.
func (s *Sandbox) describeImitations(binding protocol.Binding) layout.Imitations {
	s.imitations.mutex.Lock()
	defer s.imitations.mutex.Unlock()
	isReal := func(protocolName string) bool { return slices.Contains(s.imitations.realProtocols, protocolName) }
	described := layout.Imitations{HasSSH: s.options.SSHBanner != "" && !isReal("ssh"), Sockets: map[string][]uint64{}}
	described.Servers = slices.DeleteFunc(hostmodel.NewHost(binding).ListServerProcesses(binding.Listeners), func(process hostmodel.ServerProcess) bool {
		return isReal(process.Protocol)
	})
	for _, listener := range s.imitations.listeners {
		described.Sockets[listener.Protocol] = append(described.Sockets[listener.Protocol], listener.inode)
	}
	return described
}

// RemoveImitation frees the standard port of protocolName for a real server, and adds no imitation of that from now on.
func (s *Sandbox) RemoveImitation(protocolName string) {
	s.imitations.mutex.Lock()
	defer s.imitations.mutex.Unlock()
	s.imitations.realProtocols = append(s.imitations.realProtocols, protocolName)
	s.imitations.listeners = slices.DeleteFunc(s.imitations.listeners, func(listener imitatedListener) bool {
		isReplaced := listener.Port == standardPorts[protocolName]
		if isReplaced {
			listener.socket.Close()
		}
		return isReplaced
	})
}

// ReplaceImitation runs prepare, and then start, whose first child gets the PID of the imitated server of
// protocolName. The recording omits the server's files that they write.
func (s *Sandbox) ReplaceImitation(ctx context.Context, binding protocol.Binding, protocolName string, prepare, start Command) error {
	defer s.appliedDeltas.beginInterval()()
	if err := s.Run(ctx, prepare, nil); err != nil {
		return err
	}
	s.interceptor.PrepareProcesses() // The server's threads would take the PIDs of other daemons.
	firstPID, lastPID := s.describeImitations(binding).FindPIDs(hostmodel.NewHost(binding), protocolName)
	s.RemoveImitation(protocolName)
	return s.startServer(ctx, firstPID, lastPID, start)
}
