package contain

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/routing"
)

// switchingTypes are the link types that forward frames below the IP layer.
var switchingTypes = []string{"bridge", "openvswitch", "macvlan", "macvtap", "ipvlan", "ipvtap"}

// Firewall manages the rules and the decoy interfaces of one network namespace.
// It is not safe for concurrent use.
//
// The rules are in two tables. One outlives the process, and no other program
// can remove the other one. If both are gone, routing rules and an ingress filter
// discard every packet of an interface that has been enabled.
type Firewall struct {
	tables  []*nftrule.Table
	links   *netlink.Handle
	filters *nl.SocketHandle
	routes  routing.State
	// isOrdered is set once the routing rules precede the lookup of local addresses.
	isOrdered bool
}

// InstallFirewall installs the rules in the network namespace of the calling
// thread, replacing earlier ones atomically.
func InstallFirewall() (*Firewall, error) {
	links, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("connect to rtnetlink: %w", err)
	}
	socket, err := nl.Subscribe(unix.NETLINK_ROUTE)
	if err != nil {
		links.Close()
		return nil, fmt.Errorf("connect to rtnetlink: %w", err)
	}
	f := &Firewall{links: links, filters: &nl.SocketHandle{Socket: socket}}
	addParameterProblemRule(&f.routes)
	err = errors.Join(
		f.installTable(nftrule.OpenTable, TableName, addRules),
		f.installTable(nftrule.OpenARPTable, TableName, addARPRules),
		f.installTable(nftrule.OpenBridgeTable, TableName, addBridgeRules))
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// ProtectRules adds the table that no other program can remove. It lasts until
// Close, and only one process in a network namespace can have it.
func (f *Firewall) ProtectRules() error {
	return f.installTable(nftrule.OpenOwnedTable, TableName+"_owned", addRules)
}

func (f *Firewall) installTable(open func(string) (*nftrule.Table, error), name string, build func(*nftrule.Table)) error {
	table, err := open(name)
	if err != nil {
		return err
	}
	f.tables = append(f.tables, table)
	return table.ReplaceRules(func() { build(table) })
}

// ConfirmRules restores the rules that another program has changed.
func (f *Firewall) ConfirmRules() (err error) {
	for _, table := range f.tables {
		err = errors.Join(err, table.RestoreRules())
	}
	added, routeErr := f.routes.Apply(f.links)
	if len(added) > 0 || !f.isOrdered {
		orderErr := moveLocalRulesLast(f.links)
		f.isOrdered, err = orderErr == nil, errors.Join(err, orderErr)
	}
	return errors.Join(err, routeErr)
}

func (f *Firewall) addBlackhole(name string) error {
	if slices.ContainsFunc(f.routes.Rules, func(rule netlink.Rule) bool { return rule.IifName == name }) {
		return nil
	}
	addRoutingRules(&f.routes, name)
	return f.ConfirmRules()
}

// EnableInterface brings an interface up. It refuses one whose frames could
// travel without passing the rules.
func (f *Firewall) EnableInterface(name string) error {
	device, err := f.findInterface(name)
	switch {
	case err != nil:
		return err
	case device.Attrs().MasterIndex != 0:
		return fmt.Errorf("interface %s has a master device, so its frames would bypass the rules", name)
	case slices.Contains(switchingTypes, device.Type()):
		return fmt.Errorf("interface %s has type %s, which switches frames past the rules", name, device.Type())
	}
	err = errors.Join(f.addBlackhole(name), f.confirmIngressFilter(device))
	if device.Attrs().Group != interfaceGroup {
		err = errors.Join(err, f.links.LinkSetGroup(device, interfaceGroup))
	}
	if err != nil || device.Attrs().Flags&net.FlagUp != 0 {
		return err
	}
	return f.links.LinkSetUp(device)
}

// DisableInterface brings an interface down.
func (f *Firewall) DisableInterface(name string) error {
	device, err := f.findInterface(name)
	if err != nil {
		return err
	}
	return f.links.LinkSetDown(device)
}

func (f *Firewall) findInterface(name string) (netlink.Link, error) {
	if !strings.HasPrefix(name, config.DecoyInterfacePrefix) {
		return nil, fmt.Errorf("interface %s does not start with %q", name, config.DecoyInterfacePrefix)
	}
	device, err := f.links.LinkByName(name)
	if err != nil {
		return nil, fmt.Errorf("interface %s: %w", name, err)
	}
	return device, nil
}

// Close leaves the rules installed and the interfaces as they are.
func (f *Firewall) Close() (err error) {
	f.links.Close()
	f.filters.Close()
	for _, table := range f.tables {
		err = errors.Join(err, table.Close())
	}
	return err
}
