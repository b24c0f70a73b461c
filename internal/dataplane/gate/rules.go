package gate

import (
	"errors"

	"github.com/google/nftables"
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
	return installRules(table, device, verdict)
}

// installRules makes table the filter that clears the mark, unless verdict is nil.
func installRules(table *nftrule.Table, device string, verdict nftrule.Clause) error {
	return table.ReplaceRules(func() {
		chain := table.AddFilterChain("postrouting", nftables.ChainHookPostrouting, nftables.ChainPolicyAccept)
		if verdict != nil {
			chain.AddRule(nftrule.MatchOutput(device), nftrule.SetMark(0), nftrule.MatchTransport(unix.IPPROTO_TCP), verdict)
		}
	})
}

// selectFilter leaves the filter of the gate's mode as the only one on its device.
func (g *Gate) selectFilter() error {
	if err := namespace.WriteSysctls(sysctls); err != nil {
		return err
	}
	if g.mode == config.GateEBPF {
		return installRules(g.table, g.device, nil)
	}
	if err := installRules(g.table, g.device, rawtcp.Enqueue(queueNumber)); err != nil {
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
