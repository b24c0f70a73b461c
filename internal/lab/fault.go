package lab

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/nftrule"
)

// Action is a fault, or the end of one.
type Action string

// The actions. The methods of Lab with the same names describe them.
const (
	actionKill      Action = "kill"
	actionPause     Action = "pause"
	actionResume    Action = "resume"
	actionRestart   Action = "restart"
	actionPartition Action = "partition"
	actionHeal      Action = "heal"
	actionEraseDisk Action = "erase-disk"
)

// Actions lists what InjectFault accepts.
var Actions = []Action{actionKill, actionPause, actionResume, actionRestart, actionPartition, actionHeal, actionEraseDisk}

type fault struct {
	Action Action `json:"action"`
	Node   string `json:"node"`
}

var injectFault = rpc.Method[fault, struct{}]{Path: "/v1/fault", Roles: []pki.Role{pki.RoleOperator}}

// InjectFault applies action to a node of any host.
func (l *Lab) InjectFault(action Action, node string) error {
	_, err := callSupervisor(l, injectFault, fault{Action: action, Node: node})
	return err
}

// Kill sends SIGKILL and returns when the process has exited.
func (l *Lab) Kill(node string) error { return l.InjectFault(actionKill, node) }

// Pause sends SIGSTOP and returns when the process has stopped.
func (l *Lab) Pause(node string) error { return l.InjectFault(actionPause, node) }

// Resume sends SIGCONT.
func (l *Lab) Resume(node string) error { return l.InjectFault(actionResume, node) }

// Restart kills the process if it runs and starts another. It does not wait
// until that one serves.
func (l *Lab) Restart(node string) error { return l.InjectFault(actionRestart, node) }

// Partition drops all packets between the node and other namespaces.
func (l *Lab) Partition(node string) error { return l.InjectFault(actionPartition, node) }

// Heal ends a partition.
func (l *Lab) Heal(node string) error { return l.InjectFault(actionHeal, node) }

// EraseDisk kills the process and removes the node's directory, or the stored slots of a decoy host.
func (l *Lab) EraseDisk(node string) error { return l.InjectFault(actionEraseDisk, node) }

func (s *supervisor) injectFault(ctx context.Context, _ string, request fault) (struct{}, error) {
	index := slices.IndexFunc(s.plan.Nodes, func(node Node) bool { return node.Name == request.Node })
	if index < 0 {
		return struct{}{}, fmt.Errorf("the lab has no node with the name %q", request.Node)
	}
	node := s.plan.Nodes[index]
	if node.HostIndex != s.hostIndex {
		return injectFault.Call(ctx, s.peerClient, getSupervisorAddress(node.HostIndex), request)
	}
	if err := s.applyAction(request.Action, node); err != nil {
		return struct{}{}, fmt.Errorf("%s %s: %w", request.Action, node.Name, err)
	}
	return struct{}{}, nil
}

func (s *supervisor) applyAction(action Action, node Node) error {
	if node.IsGuest {
		return s.applyGuestAction(action, node)
	}
	child := s.getProcess(node.Name)
	switch action {
	case actionKill:
		child.killProcess()
		return nil
	case actionPause:
		return child.pauseProcess()
	case actionResume:
		return child.sendSignal(unix.SIGCONT)
	case actionRestart:
		return s.startNode(node)
	case actionPartition:
		return s.setNodePolicy(node, nftables.ChainPolicyDrop)
	case actionHeal:
		return s.setNodePolicy(node, nftables.ChainPolicyAccept)
	case actionEraseDisk:
		child.killProcess()
		if stored, ok := s.deployment.FindNode(node.Name); ok {
			return os.RemoveAll(stored.Directory)
		}
		host, err := s.deployment.FindDecoyHost(node.Name)
		if err != nil {
			return err
		}
		return os.RemoveAll(host.SlotDirectory)
	default:
		return fmt.Errorf("unknown action, expected one of %q", Actions)
	}
}

// setNodePolicy covers both namespaces of an agent.
func (s *supervisor) setNodePolicy(node Node, policy nftables.ChainPolicy) error {
	err := setTrafficPolicy(s.network.namespaces[node.Name], policy)
	if err == nil && node.Role == string(pki.RoleAgent) {
		err = setTrafficPolicy(s.network.namespaces[GetDecoyNamespace(node.Name)], policy)
	}
	return err
}

func setTrafficPolicy(target *networkNamespace, policy nftables.ChainPolicy) error {
	return namespace.Run(target.file, func() error {
		table, err := nftrule.OpenTable("decoysplice_lab")
		if err != nil {
			return err
		}
		defer table.Close()
		return table.ReplaceRules(func() {
			table.AddFilterChain("prerouting", nftables.ChainHookPrerouting, policy).AddRule(nftrule.MatchInput("lo"), nftrule.Accept)
			table.AddFilterChain("postrouting", nftables.ChainHookPostrouting, policy).AddRule(nftrule.MatchOutput("lo"), nftrule.Accept)
		})
	})
}
