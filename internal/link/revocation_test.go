package link

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/pki/pkitest"
)

func TestRevocationEndsLocalLinksAndShortcuts(t *testing.T) {
	for _, revokedName := range []string{"proxy", "agent"} {
		t.Run(revokedName, func(t *testing.T) {
			authority, path := pkitest.New(t), filepath.Join(t.TempDir(), "agent.sock")
			proxy, agent := authority.Issue("proxy", pki.RoleProxy), authority.Issue("agent", pki.RoleAgent)
			local, localErr := netio.ListenUnix(path, 0o600)
			remote, remoteErr := net.Listen("tcp", "127.0.0.1:0")
			host, hostErr := net.Listen("tcp", "127.0.0.1:0")
			testenv.RequireNoError(t, errors.Join(localErr, remoteErr, hostErr))
			defer host.Close()
			options := LocalOptions{Listener: local, TLS: agent.ServerConfig(pki.RoleProxy), DialShortcut: func(context.Context, string) ([]net.Conn, error) {
				conn, err := net.Dial("tcp", host.Addr().String())
				return []net.Conn{conn}, err
			}}
			var server sync.WaitGroup
			t.Cleanup(server.Wait)
			server.Go(func() { ServeWithLocal(t.Context(), remote, options, nil) })
			lane, laneErr := DialLocal(t.Context(), path, proxy.ClientConfig(pki.RoleAgent))
			shortcut, shortcutErr := RequestShortcut(t.Context(), path, proxy.ClientConfig(pki.RoleAgent), "host")
			testenv.RequireNoError(t, errors.Join(laneErr, shortcutErr))

			runtime.GC()
			map[string]*pki.Credentials{"proxy": agent, "agent": proxy}[revokedName].AddRevocations(pki.Revocations{revokedName: time.Now()})
			deadline := time.Now().Add(handshakeTimeout - time.Second) // The agent then closes a lane without a hello.
			for name, conn := range map[string]net.Conn{"lane": lane, "shortcut": shortcut[0]} {
				_ = conn.SetReadDeadline(deadline) // It fails if the socket is closed.
				if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("the %s is still open", name)
				}
				conn.Close()
			}
		})
	}
}
