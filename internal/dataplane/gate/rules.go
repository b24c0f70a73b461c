package gate

import (
	"errors"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/rawtcp"
)

const tableName = "decoysplice_gate"

// Filters pass every SYN-ACK, which a Fast Open server would let cover data.
var sysctls = map[string]string{"ipv4/tcp_fastopen": "1"}

// BlockDevice drops all TCP output of device, which need not exist yet, until
// Open. It covers the time between a listener's creation and its gate's.
func BlockDevice(device string) error { return installVerdict(device, nftrule.Drop) }

// BypassDevice lets all output of device leave ungated, for a server without a capture log.
func BypassDevice(device string) error { return installVerdict(device, nftrule.Accept) }

func installVerdict(device string, verdict nftrule.Clause) error {
	table, err := nftrule.OpenTable(tableName)
	if err != nil {
		return err
	}
	defer table.Close()
	return table.ReplaceRules(func() { addOutputRules(table, device, verdict) })
}

// addOutputRules makes table the filter that clears the mark, unless verdict is nil.
func addOutputRules(table *nftrule.Table, device string, verdict nftrule.Clause) {
	chain := table.AddFilterChain("postrouting", nftables.ChainHookPostrouting, nftables.ChainPolicyAccept)
	if verdict != nil {
		chain.AddRule(nftrule.MatchOutput(device), nftrule.SetMark(0), nftrule.MatchTransport(unix.IPPROTO_TCP), verdict)
	}
}

func (g *Gate) installRules(outputVerdict nftrule.Clause) error {
	return g.table.ReplaceRules(func() {
		addOutputRules(g.table, g.device, outputVerdict)
		// The chain follows the reassembly of fragments and the tunnel's rules, and only its hook allows restoreType.
		// A packet splice that begins while a segment is queued must still divert it, so its chain comes later.
		input := g.table.AddChain(nftables.Chain{Name: "prerouting", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPrioritySecurity})
		restoreType := nftrule.SetMeta(expr.MetaKeyPKTTYPE, unix.PACKET_HOST) // See buildIngressProgram.
		input.AddRule(nftrule.MatchMeta(expr.MetaKeyPRIORITY, orderedPriority), restoreType, nftrule.Accept)
		matchACK := nftrule.MatchAnyBit(nftrule.LoadPayload(expr.PayloadBaseTransportHeader, tcpFlags, 1), []byte{byte(rawtcp.ACK)})
		input.AddRule(nftrule.MatchInput(g.device), nftrule.MatchTransport(unix.IPPROTO_TCP), matchACK, restoreType, rawtcp.Enqueue(inputQueueNumber))
		input.AddRule(nftrule.MatchInput(g.device), restoreType)
	})
}

// selectFilter leaves the filter of the gate's mode as the only one on its device.
func (g *Gate) selectFilter() error {
	if err := namespace.WriteSysctls(sysctls); err != nil {
		return err
	}
	if g.mode == config.GateEBPF {
		return g.installRules(nil)
	}
	if err := g.installRules(rawtcp.Enqueue(queueNumber)); err != nil {
		return err
	}
	return detachProgram(g.device)
}

// RestoreKernelState reinstalls the parts of the filter that another program has
// removed. Calls must not be concurrent.
func (g *Gate) RestoreKernelState() error {
	err := errors.Join(namespace.RestoreSysctls(sysctls), g.table.RestoreRules())
	if attached, ok := g.filter.(*bpfFilter); ok {
		err = errors.Join(err, attached.restoreAttachment(g.device))
	}
	return err
}
