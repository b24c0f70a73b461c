package lab

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/decoy/sandbox/cgroup"
)

// The descriptors that a supervisor inherits, besides its standard input. That
// carries JSON: a launchRequest, and then either true, which detaches the lab, or EOF.
const (
	// resultFD receives readyMessage or the text of an error.
	resultFD = 3 + iota
	lockFD
	// hostNamespaceFD is open only in a lab of several hosts.
	hostNamespaceFD
)

const (
	readyMessage = "ready"
	// terminationTimeout is how long nodes get between SIGTERM and SIGKILL.
	terminationTimeout = 3 * time.Second
)

type launchRequest struct {
	HostIndex     int          `json:"host_index"`
	HostAddresses []netip.Addr `json:"host_addresses"`
	Rejoin        bool         `json:"rejoin"`
	PIDLimit      int          `json:"pid_limit"`
}

// supervisor owns the namespaces and processes of one host's part of a lab.
type supervisor struct {
	directory   string
	hostIndex   int
	plan        topology
	deployment  *config.Deployment
	credentials *pki.Credentials
	peerClient  *rpc.Client
	network     *network
	table       *processTable

	mutex     sync.Mutex
	processes map[string]*process // the latest process of each local node
}

// Supervise is the body of the process that Start creates. It returns when the
// lab ends, and the kernel then kills whatever is left in its PID namespace.
func Supervise(ctx context.Context, directory string) error {
	if os.Getpid() != 1 {
		return errors.New("only `decoysplice lab up` can start a supervisor")
	}
	for _, fd := range []int{resultFD, lockFD, hostNamespaceFD} {
		unix.CloseOnExec(fd)
	}
	launcher := json.NewDecoder(os.Stdin)
	var request launchRequest
	if err := launcher.Decode(&request); err != nil {
		return fmt.Errorf("read the launch request: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		var detach bool
		if launcher.Decode(&detach) != nil {
			cancel()
		}
	}()

	s := &supervisor{directory: directory, hostIndex: request.HostIndex, processes: map[string]*process{}}
	defer s.removeCgroups()
	defer s.stopNodes()
	err := s.startLab(ctx, request)
	result, message := os.NewFile(resultFD, "result"), readyMessage
	if err != nil {
		message = explainPermissionError(err).Error()
	}
	_, writeErr := io.WriteString(result, message)
	if err := errors.Join(err, writeErr, result.Close()); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func explainPermissionError(err error) error {
	if os.Geteuid() != 0 && (errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.ENOSPC)) {
		return fmt.Errorf("%w; if this system restricts user namespaces, run the command with sudo", err)
	}
	return err
}

func (s *supervisor) startLab(ctx context.Context, request launchRequest) (err error) {
	if s.plan, err = loadTopology(s.directory); err != nil {
		return err
	}
	if s.deployment, err = config.Load(filepath.Join(s.directory, config.FileName)); err != nil {
		return err
	}
	if s.credentials, err = pki.Load(s.deployment.PKIDirectory, config.OperatorName); err != nil {
		return err
	}
	s.peerClient = rpc.NewClient(s.credentials.ClientConfig(pki.RoleOperator))
	if s.table, err = newProcessTable(s.directory); err != nil {
		return err
	}
	if err := inheritPIDLimit(request.PIDLimit); err != nil {
		slog.Warn("decoy hosts may use up the machine's process ids", "error", err)
	}
	if err := s.setUpNetwork(request.HostAddresses); err != nil {
		return err
	}
	if err := s.serveCalls(ctx); err != nil {
		return err
	}
	return s.startNodes(ctx, request.Rejoin)
}

func (s *supervisor) setUpNetwork(hostAddresses []netip.Addr) error {
	deployment, err := config.Load(filepath.Join(s.directory, config.FileName))
	if err != nil {
		return err
	}
	publicMTU := int(deployment.Steering.MTU)
	if len(s.plan.Hosts) == 1 {
		s.network, err = buildNetwork(s.plan.Nodes, s.hostIndex, singleHostMTU, publicMTU)
		return err
	}
	hostNamespace := os.NewFile(hostNamespaceFD, "host namespace")
	defer hostNamespace.Close()
	tunnel := hostTunnel{plan: s.plan, hostIndex: s.hostIndex, addresses: hostAddresses}
	mtu, err := tunnel.createDevice(hostNamespace)
	if err != nil {
		return fmt.Errorf("create the tunnel between hosts: %w", err)
	}
	if s.network, err = buildNetwork(s.plan.Nodes, s.hostIndex, mtu, publicMTU); err != nil {
		return err
	}
	if err := tunnel.attachToBridge(s.network.bridgeIndex); err != nil {
		return fmt.Errorf("start the tunnel between hosts on UDP port %d: %w", s.plan.HostTunnelPort, err)
	}
	return nil
}

// serveCalls answers this host's users on a Unix socket, and the other hosts'
// supervisors on the management network.
func (s *supervisor) serveCalls(ctx context.Context) error {
	mux := http.NewServeMux()
	getStatus.Handle(mux, s.getStatus)
	findNamespace.Handle(mux, s.findNamespace)
	injectFault.Handle(mux, s.injectFault)
	getPersona.Handle(mux, s.getPersona)
	local, err := listenOnSocket(s.directory)
	if err != nil {
		return err
	}
	remote, err := tls.Listen("tcp", getSupervisorAddress(s.hostIndex), s.credentials.ServerConfig(pki.RoleOperator))
	if err != nil {
		return err
	}
	for _, listener := range []net.Listener{local, remote} {
		go func() {
			// Down finds the supervisor by its socket, so that stays open to the end.
			if err := rpc.Serve(context.WithoutCancel(ctx), listener, mux); err != nil {
				slog.Error("cannot serve calls", "address", listener.Addr(), "error", err)
			}
		}()
	}
	return nil
}

func getSupervisorAddress(hostIndex int) string {
	return netip.AddrPortFrom(GetOperatorAddress(hostIndex), nodePort).String()
}

var getStatus = rpc.Method[struct{}, Status]{Path: "/v1/status"}

func (s *supervisor) getStatus(context.Context, string, struct{}) (Status, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := Status{Services: s.plan.Services}
	for _, node := range s.plan.Nodes {
		if child := s.processes[node.Name]; child.isRunning() {
			node.PID = child.outerPID
		} else if node.IsGuest && node.HostIndex == s.hostIndex {
			node.PID = s.getGuestPID(node)
		}
		status.Nodes = append(status.Nodes, node)
	}
	return status, nil
}

// startNode replaces the node's process, if it has one.
func (s *supervisor) startNode(node Node) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.processes[node.Name].killProcess()
	program := cmp.Or(node.Program, s.table.buildSubcommand(node.Role, "--config", s.deployment.Path, "--name", node.Name))
	if node.Role == string(pki.RoleAgent) {
		descriptor := s.network.namespaces[GetDecoyNamespace(node.Name)].file.Fd()
		program.Arguments = append(program.Arguments, "--decoy-namespace", fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor))
	}
	s.processes[node.Name], err = s.table.startProcess(node.Name, s.network.namespaces[node.Name], program)
	return err
}

func (s *supervisor) getProcess(name string) *process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.processes[name]
}

// stopNodes stops the agents after their hosts, and the capture nodes last, so that the
// others can finish their records.
func (s *supervisor) stopNodes() {
	s.terminateNodes(func(node Node) bool { return node.Role == string(pki.RoleProxy) })
	s.terminateNodes(func(node Node) bool { return node.Role == RoleDecoy })
	s.terminateNodes(func(node Node) bool { return node.Role != string(pki.RoleCapture) })
	s.terminateNodes(func(Node) bool { return true })
}

// removeCgroups first kills the sandboxes that have outlived their hosts.
func (s *supervisor) removeCgroups() {
	const pollInterval = 5 * time.Millisecond
	if s.table == nil {
		return
	}
	// For process 1, the target -1 is the rest of its PID namespace, including zombies.
	for deadline := time.Now().Add(terminationTimeout); unix.Kill(-1, unix.SIGKILL) == nil && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
	if err := cgroup.RemoveUnused(); err != nil {
		slog.Warn("cannot remove the cgroups of slots", "error", err)
	}
}

func (s *supervisor) terminateNodes(isSelected func(Node) bool) {
	var stopping []*process
	for _, node := range s.plan.Nodes {
		child := s.getProcess(node.Name)
		if isSelected(node) && child.sendSignal(unix.SIGTERM) == nil && child.sendSignal(unix.SIGCONT) == nil {
			stopping = append(stopping, child)
		}
	}
	deadline := time.Now().Add(terminationTimeout)
	for _, child := range stopping {
		select {
		case <-child.exited:
		case <-time.After(time.Until(deadline)):
			slog.Warn("killing a node that is still running after SIGTERM", "node", child.name)
			child.killProcess()
		}
	}
}
