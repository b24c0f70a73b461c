package contain

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/routing"
)

// The routing rules of this file outlive the process and are independent of nftables. They
// discard every packet of an enabled interface that the nftables rules have not marked.

const (
	// permittedMark is set by the rules on the packets that they accept.
	permittedMark = 0x20
	// checkedMark is set by the header rules. While a table is added or deleted, a
	// packet can meet only some of its chains.
	checkedMark = 0x40
	// blackholeRulePriority follows only the rule for the machine's own addresses.
	blackholeRulePriority = 1
	localRulePriority     = 0
)

// addRoutingRules lets the interface name forward nothing, and reach this machine only with permittedMark.
func addRoutingRules(routes *routing.State, name string) {
	routes.AddRule(localRulePriority, func(rule *netlink.Rule) { rule.IifName, rule.Mask = name, new(uint32(permittedMark)) })
	routes.AddRule(blackholeRulePriority, func(rule *netlink.Rule) { rule.IifName = name })
}

// addParameterProblemRule discards the reply that the kernel sends before it routes a
// packet. To a routing rule, an ICMPv6 type and code are the destination port.
func addParameterProblemRule(routes *routing.State) {
	var all routing.State
	all.AddRule(blackholeRulePriority, func(rule *netlink.Rule) {
		rule.IifName, rule.IPProto = "lo", unix.IPPROTO_ICMPV6
		rule.Dport = netlink.NewRulePortRange(icmpv6ParameterProblem<<8, icmpv6ParameterProblem<<8|0xff)
	})
	routes.Rules = append(routes.Rules, all.Rules[1:]...) // IPv6 only
}

// moveLocalRulesLast puts the lookup of the machine's own addresses after the other
// rules of its priority. A copy takes its place meanwhile.
func moveLocalRulesLast(handle *netlink.Handle) error {
	for _, family := range routing.ListFamilies() {
		for _, protocols := range [][2]uint8{{unix.RTPROT_KERNEL, unix.RTPROT_STATIC}, {unix.RTPROT_STATIC, unix.RTPROT_KERNEL}} {
			old := netlink.NewRule()
			old.Family, old.Priority, old.Table, old.Protocol = family, localRulePriority, unix.RT_TABLE_LOCAL, protocols[0]
			replacement := *old
			replacement.Protocol = protocols[1]
			err := handle.RuleAdd(&replacement)
			if err == nil || errors.Is(err, unix.EEXIST) {
				err = handle.RuleDel(old)
			}
			if err != nil && !errors.Is(err, unix.ENOENT) {
				return fmt.Errorf("move the routing rule for the local table: %w", err)
			}
		}
	}
	return nil
}
