// Package routing keeps policy rules, routes and neighbors equal to a declared
// state. Network managers delete those that they did not create, so callers
// apply the state periodically.
package routing

import (
	"errors"
	"fmt"
	"net"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/namespace"
)

// State lists kernel objects that must exist.
type State struct {
	Rules []netlink.Rule
	// Routes are default routes, each the only route of its table and family.
	Routes []netlink.Route
	// Neighbors are all permanent neighbors of the device LinkIndex.
	Neighbors []netlink.Neigh
	LinkIndex int
	// OwnsRule and OwnsRoute select the unlisted objects that are deleted. They may be nil.
	OwnsRule  func(netlink.Rule) bool
	OwnsRoute func(netlink.Route) bool
}

// ListFamilies returns the IP versions of the kernel.
func ListFamilies() []int {
	if namespace.SupportsIPv6() {
		return []int{unix.AF_INET, unix.AF_INET6}
	}
	return []int{unix.AF_INET}
}

// GetDefaultPrefix returns the destination of a default route.
func GetDefaultPrefix(family int) *net.IPNet {
	length := net.IPv6len
	if family == unix.AF_INET {
		length = net.IPv4len
	}
	return &net.IPNet{IP: make(net.IP, length), Mask: make(net.IPMask, length)}
}

// AddRule adds the rule that configure completes, for each IP version. A rule
// without a table discards packets.
func (s *State) AddRule(priority int, configure func(*netlink.Rule)) {
	for _, family := range ListFamilies() {
		rule := netlink.NewRule()
		// systemd-networkd does not delete the rules of this protocol.
		rule.Family, rule.Priority, rule.Protocol = family, priority, unix.RTPROT_KERNEL
		configure(rule)
		if rule.Table == 0 {
			rule.Type = unix.FR_ACT_BLACKHOLE
		}
		s.Rules = append(s.Rules, *rule)
	}
}

// Apply returns a description of each object that was missing.
func (s *State) Apply(handle *netlink.Handle) (added []string, err error) {
	var neighborErr, routeErr error
	if s.LinkIndex != 0 {
		neighborErr = objectKind[netlink.Neigh]{
			list: func() ([]netlink.Neigh, error) { return listPermanentNeighbors(handle, s.LinkIndex) },
			add:  handle.NeighSet, remove: handle.NeighDel, describe: describeNeighbor, isOwned: func(netlink.Neigh) bool { return true },
		}.reconcileObjects(s.Neighbors, &added)
	}
	if len(s.Routes) > 0 {
		routeErr = objectKind[netlink.Route]{
			list: func() ([]netlink.Route, error) {
				return handle.RouteListFiltered(unix.AF_UNSPEC, &netlink.Route{}, netlink.RT_FILTER_TABLE)
			},
			add: handle.RouteReplace, remove: handle.RouteDel, describe: describeRoute, isOwned: s.OwnsRoute,
		}.reconcileObjects(s.Routes, &added)
	}
	ruleErr := objectKind[netlink.Rule]{
		list: func() ([]netlink.Rule, error) { return handle.RuleList(unix.AF_UNSPEC) },
		add:  handle.RuleAdd, remove: handle.RuleDel, describe: describeRule, isOwned: s.OwnsRule,
	}.reconcileObjects(s.Rules, &added)
	return added, errors.Join(neighborErr, routeErr, ruleErr)
}

func listPermanentNeighbors(handle *netlink.Handle, linkIndex int) (permanent []netlink.Neigh, err error) {
	for _, family := range append(ListFamilies(), unix.AF_BRIDGE) {
		neighbors, err := handle.NeighList(linkIndex, family)
		if err != nil {
			return nil, err
		}
		for _, neighbor := range neighbors {
			if neighbor.State&unix.NUD_PERMANENT != 0 {
				permanent = append(permanent, neighbor)
			}
		}
	}
	return permanent, nil
}

func describeNeighbor(neighbor netlink.Neigh) string {
	return "neighbor " + neighbor.IP.String() + " lladdr " + neighbor.HardwareAddr.String()
}

func describeRoute(route netlink.Route) string {
	return fmt.Sprintf("route %s via %s table %#x", route.Dst, route.Gw, route.Table)
}

func describeRule(rule netlink.Rule) string {
	return fmt.Sprintf("rule %d family %d iif %q fwmark %#x table %#x", rule.Priority, rule.Family, rule.IifName, rule.Mark, rule.Table)
}

// objectKind holds the operations on one type of kernel object. Objects with
// equal descriptions are equal.
type objectKind[T any] struct {
	list        func() ([]T, error)
	add, remove func(*T) error
	describe    func(T) string
	isOwned     func(T) bool
}

func (k objectKind[T]) reconcileObjects(expected []T, added *[]string) error {
	current, err := k.list()
	for errors.Is(err, netlink.ErrDumpInterrupted) {
		current, err = k.list()
	}
	if err != nil {
		return fmt.Errorf("list each %T: %w", *new(T), err)
	}
	isPresent := make(map[string]bool, len(expected))
	descriptions := make([]string, len(expected))
	for index, object := range expected {
		descriptions[index] = k.describe(object)
		isPresent[descriptions[index]] = false
	}
	var failures []error
	for _, object := range current {
		description := k.describe(object)
		if _, isExpected := isPresent[description]; isExpected {
			isPresent[description] = true
		} else if k.isOwned != nil && k.isOwned(object) {
			failures = append(failures, annotateError("delete", description, k.remove(&object)))
		}
	}
	for index, description := range descriptions {
		if !isPresent[description] {
			isPresent[description], *added = true, append(*added, description)
			failures = append(failures, annotateError("add", description, k.add(&expected[index])))
		}
	}
	return errors.Join(failures...)
}

func annotateError(operation, description string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", operation, description, err)
}
