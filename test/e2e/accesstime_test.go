package e2e

import (
	"net/netip"
	"testing"

	"github.com/pkg/sftp"
	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
)

func TestAccessTimeOfAListedDirectorySurvivesAHandoff(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	g := startWithoutFollowers(t).takeTarget(t, "ssh")
	socket, err := g.Dial(netip.AddrPortFrom(g.Address, g.Port))
	testenv.RequireNoError(t, err)
	defer socket.Close()
	conn, channels, requests, err := ssh.NewClientConn(socket, g.Address.String(),
		&ssh.ClientConfig{User: g.User, Auth: []ssh.AuthMethod{ssh.Password(g.Password)}, HostKeyCallback: ssh.InsecureIgnoreHostKey()})
	testenv.RequireNoError(t, err)
	client := ssh.NewClient(conn, channels, requests)
	files, err := sftp.NewClient(client)
	testenv.RequireNoError(t, err)
	readAccessTime := func() uint32 {
		info, err := files.Stat("/opt")
		testenv.RequireNoError(t, err)
		return info.Sys().(*sftp.FileStat).Atime
	}
	listing, err := client.NewSession()
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, listing.Run("ls /opt"))

	firstTime := readAccessTime()
	g.RunCLI(t, "sessions", "escalate", g.expectSession("cheap", "none").ID)
	g.expectSession("full", "committed")
	if secondTime := readAccessTime(); secondTime != firstTime {
		t.Errorf("the access time of /opt is %d after the handoff, expected %d", secondTime, firstTime)
	}
}
