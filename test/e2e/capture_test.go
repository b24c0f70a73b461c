package e2e

import (
	"errors"
	"net/netip"
	"net/textproto"
	"os"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestNoReplyWithOneCaptureNode(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	g := startCluster(t, lab.Options{CheapCounts: map[string]int{"smtp": 3}}).takeTarget(t, "smtp")
	socket, err := g.Dial(netip.AddrPortFrom(g.Address, g.Port))
	testenv.RequireNoError(t, err)
	client := textproto.NewConn(socket)
	defer client.Close()
	_, _, err = client.ReadResponse(220)
	testenv.RequireNoError(t, err)

	deployment, err := g.LoadDeployment()
	testenv.RequireNoError(t, err)
	for _, node := range deployment.Captures[1:] {
		testenv.RequireNoError(t, g.Kill(node.Name))
	}
	testenv.RequireNoError(t, client.PrintfLine("NOOP"))
	testenv.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(4*time.Second)))
	if reply, err := client.ReadLine(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("with one capture node, read %q with error %v", reply, err)
	}

	testenv.RequireNoError(t, g.Restart(deployment.Captures[1].Name))
	testenv.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
	_, _, err = client.ReadResponse(250)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, client.PrintfLine("QUIT"))
	_, _, err = client.ReadResponse(221)
	testenv.RequireNoError(t, err)
}
