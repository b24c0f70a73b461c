package e2e

import (
	"errors"
	"net/netip"
	"net/textproto"
	"os"
	"testing"
	"time"

	"decoysplice/internal/lab"
	"decoysplice/internal/testenv"
)

func TestNoReplyWithOneCaptureNode(t *testing.T) {
	testenv.RequireRoot(t)
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	g := startCluster(t, lab.Options{CheapCounts: map[string]int{"smtp": 3}}).takeTarget(t, "smtp")
	socket, err := g.Dial(netip.AddrPortFrom(g.Address, g.Port))
	requireNoError(err)
	client := textproto.NewConn(socket)
	defer client.Close()
	_, _, err = client.ReadResponse(220)
	requireNoError(err)

	deployment, err := g.LoadDeployment()
	requireNoError(err)
	for _, node := range deployment.Captures[1:] {
		requireNoError(g.Kill(node.Name))
	}
	requireNoError(client.PrintfLine("NOOP"))
	requireNoError(socket.SetReadDeadline(time.Now().Add(4 * time.Second)))
	if reply, err := client.ReadLine(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("with one capture node, read %q with error %v", reply, err)
	}

	requireNoError(g.Restart(deployment.Captures[1].Name))
	requireNoError(socket.SetReadDeadline(time.Now().Add(time.Minute)))
	_, _, err = client.ReadResponse(250)
	requireNoError(err)
	requireNoError(client.PrintfLine("QUIT"))
	_, _, err = client.ReadResponse(221)
	requireNoError(err)
}
