package visits

import (
	"bufio"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
)

// Each forward is the first action of a new visit, before any program has looked at the network.
func TestForwardReachesTheMachinesOwnServices(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{AllServices: true, CheapCounts: map[string]int{"ssh": 2, "smtp": 2}})
	expectGreeting := func(v visitor, address netip.Addr, destination, expected string) {
		socket, err := c.Dial(netip.AddrPortFrom(address, v.Port))
		testenv.RequireNoError(t, err)
		defer socket.Close()
		transport, channels, requests, err := ssh.NewClientConn(socket, "lab", &ssh.ClientConfig{
			User: v.User, Auth: []ssh.AuthMethod{ssh.Password(v.Password)}, HostKeyCallback: ssh.InsecureIgnoreHostKey(),
		})
		testenv.RequireNoError(t, err)
		forward, err := ssh.NewClient(transport, channels, requests).Dial("tcp", destination)
		if err != nil {
			t.Fatalf("the forward from %s to %s: %v", address, destination, err)
		}
		if line, err := bufio.NewReader(forward).ReadString('\n'); !strings.HasPrefix(line, expected) {
			t.Errorf("%s greets with %q (error %v), expected %q", destination, line, err, expected)
		}
	}
	first, second := c.newVisitor(t, "ssh"), c.newVisitor(t, "ssh")
	expectGreeting(first, first.Address, "127.0.0.1:25", "220 ")
	expectGreeting(second, second.Address, fmt.Sprint(second.Address, ":25"), "220 ")
	if namespace.SupportsIPv6() {
		expectGreeting(first, first.Address6, "localhost:22", "SSH-2.0-")
		expectGreeting(second, second.Address6, fmt.Sprint("[", second.Address6, "]:22"), "SSH-2.0-")
	}
}
