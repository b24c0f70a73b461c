package agent

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/base/sleep"
)

// confirmInterval is the period of containment checks.
const confirmInterval = 500 * time.Millisecond

// Firewall confirms containment. contain.Firewall implements it.
type Firewall interface {
	// ConfirmRules returns nil if the kernel holds the containment rules.
	ConfirmRules() error
	// EnableInterface brings an interface up in the decoy namespace, unless the rules do not cover it.
	EnableInterface(name string) error
	// AcceptForeignReplies lets the agent use attackers' addresses on an interface.
	AcceptForeignReplies(name string) error
	// DisableInterface brings an interface down.
	DisableInterface(name string) error
	// LendTap is a vm.TapLender.
	LendTap(name string, openTap func() error) error
}

// HostDialer connects to a decoy host with the settings of dialer.
type HostDialer func(ctx context.Context, dialer net.Dialer, address netip.AddrPort) (net.Conn, error)

func (d HostDialer) dialHost(ctx context.Context, dialer net.Dialer, address netip.AddrPort) (net.Conn, error) {
	if d == nil {
		return netio.DialWith(ctx, dialer, address)
	}
	return d(ctx, dialer, address)
}

// monitorContainment keeps the link of a host up, and the host available, only
// while its containment is confirmed.
func (a *Agent) monitorContainment(ctx context.Context) {
	confirmed := map[*hostState]bool{}
	for ; ctx.Err() == nil; sleep.For(ctx, confirmInterval) {
		rulesError := a.options.Firewall.ConfirmRules()
		hosts := a.table.listHosts()
		maps.DeleteFunc(confirmed, func(host *hostState, _ bool) bool { return !slices.Contains(hosts, host) })
		for _, host := range hosts {
			err := rulesError
			if err == nil {
				err = a.options.Firewall.EnableInterface(host.Interface)
			}
			if err == nil && host.External != nil && host.External.SetIdentity {
				err = a.options.Firewall.AcceptForeignReplies(host.Interface)
			}
			// Another program can bring the link up between two failed checks.
			isDisabled := err != nil && a.options.Firewall.DisableInterface(host.Interface) == nil
			previous, known := confirmed[host]
			isAwaitingTap := !known && err != nil && rulesError == nil && host.GetVM().QEMU != nil // its supervisor creates that
			if isAwaitingTap || known && previous == (err == nil) {
				continue
			}
			confirmed[host] = err == nil
			a.table.setContained(host, err == nil)
			if err != nil {
				a.table.revokeSlots(host)
				slog.Error("containment is not confirmed", "host", host.Name, "error", err, "link_disabled", isDisabled)
			}
		}
	}
}
