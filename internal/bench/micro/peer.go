package micro

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
	"golang.org/x/crypto/ssh"
	"golang.org/x/sync/errgroup"

	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/dataplane/gate"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/lab"
)

// PeerCommandName is the hidden subcommand that calls RunPeer.
const PeerCommandName = "peer"

// The programs that can occupy the proxy's node.
const (
	productName  = "decoysplice"
	haproxyName  = "haproxy"
	sshRelayName = "x/crypto/ssh"
)

// A server without a port gets the port that the client contacted.
const haproxyConfig = `global
  nbthread 1
  maxconn 4000
defaults
  mode tcp
  timeout connect 10s
  timeout client 10m
  timeout server 10m
listen relay
  bind fd@3
  server backend %s
`

// RunPeer replaces the stopped proxy of the lab in directory with the peer name,
// so that both are measured behind the same switch and tunnel. It writes the PID
// of the relaying process to output.
func RunPeer(ctx context.Context, directory, name, backendAddress string, output io.Writer) error {
	running, err := lab.Open(directory)
	if err != nil {
		return err
	}
	if !running.IsInside(proxyNodeName) {
		return fmt.Errorf("a peer runs only in the lab's namespace %s", proxyNodeName)
	}
	deployment, err := running.LoadDeployment()
	if err != nil {
		return err
	}
	node, _ := deployment.FindNode(proxyNodeName)
	credentials, err := pki.Load(deployment.PKIDirectory, proxyNodeName)
	if err := errors.Join(err, removeGate()); err != nil {
		return err
	}
	if _, err := control.Join(ctx, deployment, credentials, node); err != nil {
		return err
	}
	endpoint, err := steer.SetUpProxy(deployment, node)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { endpoint.Close() })
	go endpoint.ServeProbes(ctx, func() flowtable.Status { return flowtable.Status{Incarnation: 1, IsReady: true} })
	group.Go(func() error {
		if name == haproxyName {
			return runHAProxy(ctx, endpoint.Listener.(*net.TCPListener), directory, backendAddress, output)
		}
		fmt.Fprintln(output, os.Getpid())
		return serveConnections(endpoint, func(conn net.Conn) error { return relaySSH(conn, backendAddress) })
	})
	return group.Wait()
}

// removeGate deletes both kinds of ACK filter, which outlive a proxy.
func removeGate() error {
	var rules nftables.Conn
	rules.FlushRuleset()
	tunnel, err := netlink.LinkByName(steer.TunnelName)
	if err != nil {
		return err
	}
	return errors.Join(rules.Flush(), netlink.LinkDel(tunnel), gate.BypassDevice(steer.TunnelName))
}

func runHAProxy(ctx context.Context, listener *net.TCPListener, directory, backendAddress string, output io.Writer) error {
	configPath := filepath.Join(directory, "haproxy.cfg")
	socket, err := listener.File()
	if err := errors.Join(err, os.WriteFile(configPath, fmt.Appendf(nil, haproxyConfig, backendAddress), 0o600)); err != nil {
		return err
	}
	defer socket.Close()
	command := exec.CommandContext(ctx, haproxyName, "-db", "-f", configPath)
	command.ExtraFiles, command.Stderr = []*os.File{socket}, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	fmt.Fprintln(output, command.Process.Pid)
	return command.Wait()
}

// relaySSH terminates conn and opens a connection with the same cipher to the backend.
func relaySSH(conn net.Conn, backendAddress string) error {
	front, channels, err := acceptSSH(conn)
	if err != nil {
		return err
	}
	socket, err := net.Dial("tcp", net.JoinHostPort(backendAddress, "22"))
	if err != nil {
		return err
	}
	defer socket.Close()
	back, err := dialSSH(socket, front.User(), "", front.Conn.(ssh.AlgorithmsConnMetadata).Algorithms().Read.Cipher)
	if err != nil {
		return err
	}
	for offered := range channels {
		backChannel, backRequests, err := back.OpenChannel(offered.ChannelType(), offered.ExtraData())
		if err != nil {
			return err
		}
		frontChannel, frontRequests, err := offered.Accept()
		if err != nil {
			return err
		}
		go forwardChannel(backChannel, frontChannel, frontRequests)
		go forwardChannel(frontChannel, backChannel, backRequests)
	}
	return nil
}

func forwardChannel(destination, source ssh.Channel, requests <-chan *ssh.Request) {
	defer destination.Close()
	var copier sync.WaitGroup
	defer copier.Wait()
	copier.Go(func() {
		_, _ = io.Copy(destination, source)
		_ = destination.CloseWrite()
	})
	for request := range requests {
		// Replying first keeps the reply ahead of the close of a short program.
		_ = request.Reply(true, nil)
		_, _ = destination.SendRequest(request.Type, false, request.Payload)
	}
}
