package gate

import (
	"github.com/google/nftables"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/rawtcp"
)

const tableName = "decoysplice_gate"

// BlockDevice drops all TCP output of device, which need not exist yet, until
// Open. It covers the time between a listener's creation and its gate's.
func BlockDevice(device string) error { return installRule(device, nftrule.Drop) }

// selectFilter leaves the filter of mode as the only one on device.
func selectFilter(mode config.GateMode, device string) error {
	// Filters pass every SYN-ACK, which a Fast Open server would let cover data.
	const clientOnly = "1"
	if err := namespace.WriteSysctls(map[string]string{"ipv4/tcp_fastopen": clientOnly}); err != nil {
		return err
	}
	if mode == config.GateEBPF {
		return installRule(device, nftrule.Accept)
	}
	if err := installRule(device, rawtcp.Enqueue(queueNumber)); err != nil {
		return err
	}
	return detachProgram(device)
}

func installRule(device string, verdict nftrule.Clause) error {
	table, err := nftrule.OpenTable(tableName)
	if err != nil {
		return err
	}
	defer table.Close()
	return table.ReplaceRules(func() {
		table.AddFilterChain("postrouting", nftables.ChainHookPostrouting, nftables.ChainPolicyAccept).
			AddRule(nftrule.MatchOutput(device), nftrule.MatchTransport(unix.IPPROTO_TCP), verdict)
	})
}
