package contain

import (
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/routing"
)

// replyTable is the routing table that makes every IPv4 address local.
const replyTable, replyRulePriority = 0xdec0a, 1

// AcceptForeignReplies lets the agent connect through an interface from other
// machines' addresses. What the rules accept from it is delivered to the agent's
// sockets, so that still nothing is forwarded.
func (f *Firewall) AcceptForeignReplies(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if slices.ContainsFunc(f.routes.Rules, func(rule netlink.Rule) bool { return rule.IifName == name && rule.Table == replyTable }) {
		return nil
	}
	f.routes.Routes = []netlink.Route{{
		LinkIndex: loopbackIndex, Table: replyTable, Type: unix.RTN_LOCAL, Scope: unix.RT_SCOPE_HOST, Dst: routing.GetDefaultPrefix(unix.AF_INET),
	}}
	f.routes.AddRule(replyRulePriority, func(rule *netlink.Rule) {
		rule.IifName, rule.Mark, rule.Table = name, permittedMark, replyTable
	})
	_, err := f.routes.Apply(f.decoy.handle)
	return err
}
