// Package doctor checks that a machine can run decoysplice and contain decoys.
// Every check works in network namespaces that it creates, and leaves the
// machine's own network unchanged.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/containment/contain"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/rawtcp"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/decoy/sandbox/image"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/event"
)

const (
	checkTimeout = 30 * time.Second
	// minimumFileLimit lets a proxy hold 2,000 sessions with three decoys each.
	minimumFileLimit = 8192
)

// check is one requirement. run returns a description of what it found.
type check struct {
	name  string
	roles string
	run   func(ctx context.Context) (string, error)
}

var checks = []check{
	{name: "open files", roles: "all", run: checkFileLimit},
	{name: "VXLAN", roles: "switch, proxy", run: isolateCheck(addTunnel)},
	{name: "TPROXY", roles: "proxy", run: isolateCheck(addTransparentProxyRule)},
	{name: "NFQUEUE", roles: "switch, proxy", run: isolateCheck(addQueueRule)},
	{name: "NFLOG", roles: "agent", run: isolateCheck(bindPacketLog)},
	{name: "host containment", roles: "agent", run: checkFirewall},
	{name: "slot containment", roles: "decoy", run: checkSlot},
	{name: "full machine", roles: "decoy", run: listMachineProtocols},
}

// Run prints one line for each check, and returns an error if any failed. It
// needs root, which may be that of a user namespace.
func Run(ctx context.Context, output io.Writer) error {
	failureCount := 0
	for _, current := range checks {
		ctx, cancel := context.WithTimeout(ctx, checkTimeout)
		detail, err := current.run(ctx)
		cancel()
		verdict := "ok"
		if errors.Is(err, errNoImage) {
			verdict, detail = "skip", err.Error()
		} else if err != nil {
			verdict, detail = "FAIL", err.Error()
			failureCount++
		}
		fmt.Fprintf(output, "%-4s  %-16s  %-13s  %s\n", verdict, current.name, current.roles, detail)
	}
	if failureCount > 0 {
		return fmt.Errorf("%d of %d checks failed", failureCount, len(checks))
	}
	return nil
}

func checkFileLimit(context.Context) (string, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return "", err
	}
	if limit.Max < minimumFileLimit {
		return "", fmt.Errorf("the hard limit is %d, expected at least %d", limit.Max, minimumFileLimit)
	}
	return fmt.Sprintf("limit %d", limit.Max), nil
}

func listMachineProtocols(context.Context) (string, error) {
	if image.NeedsBuild() {
		return "", errNoImage
	}
	return "serves " + strings.Join(full.ListAvailableProtocols(adapters.New(nil)), ", "), nil
}

// isolateCheck returns a check that calls useFeature in a new network namespace.
func isolateCheck(useFeature func() error) func(context.Context) (string, error) {
	return func(context.Context) (string, error) {
		file, err := namespace.Create()
		if err != nil {
			return "", err
		}
		defer file.Close()
		return "supported", namespace.Run(file, useFeature)
	}
}

func addTunnel() error {
	tunnel := &netlink.Vxlan{LinkAttrs: netlink.NewLinkAttrs(), VxlanId: 1}
	tunnel.Name = "doctor"
	return netlink.LinkAdd(tunnel)
}

func addTransparentProxyRule() error {
	return installRule(&expr.Immediate{Register: nftrule.Register, Data: []byte{0, 1}}, &expr.TProxy{RegPort: nftrule.Register})
}

func addQueueRule() error {
	return installRule(rawtcp.Enqueue(0)...)
}

func installRule(statement ...expr.Any) error {
	table, err := nftrule.OpenTable("doctor")
	if err != nil {
		return err
	}
	defer table.Close()
	return table.ReplaceRules(func() {
		chain := table.AddFilterChain("prerouting", nftables.ChainHookPrerouting, nftables.ChainPolicyAccept)
		chain.AddRule(nftrule.MatchTransport(unix.IPPROTO_TCP), statement)
	})
}

func bindPacketLog() error {
	watcher, err := contain.WatchBlocked(func(string, event.Egress) {})
	if err != nil {
		return err
	}
	return watcher.Close()
}
