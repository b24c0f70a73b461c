package contain

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/routing"
)

// switchingTypes are the link types that forward frames below the IP layer.
var switchingTypes = []string{"bridge", "openvswitch", "macvlan", "macvtap", "ipvlan", "ipvtap"}

// blackholeRulePriority follows only the rule for the machine's own addresses.
const blackholeRulePriority = 1

// Firewall manages the rules and the decoy interfaces of one network namespace.
// It is not safe for concurrent use.
//
// The rules are in two tables. One outlives the process, and no other program
// can remove the other one. If both are gone, a routing rule still discards
// what an enabled interface would forward.
type Firewall struct {
	tables []*nftrule.Table
	links  *netlink.Handle
	routes routing.State
}

// InstallFirewall installs the rules in the network namespace of the calling
// thread, replacing earlier ones atomically.
func InstallFirewall() (*Firewall, error) {
	links, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("connect to rtnetlink: %w", err)
	}
	f := &Firewall{links: links}
	if err := f.installTable(nftrule.OpenTable(TableName)); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// ProtectRules adds the table that no other program can remove. It lasts until
// Close, and only one process in a network namespace can have it.
func (f *Firewall) ProtectRules() error {
	return f.installTable(nftrule.OpenOwnedTable(TableName + "_owned"))
}

func (f *Firewall) installTable(table *nftrule.Table, openErr error) error {
	if openErr != nil {
		return openErr
	}
	f.tables = append(f.tables, table)
	return table.ReplaceRules(func() { addRules(table) })
}

// ConfirmRules restores the rules that another program has changed.
func (f *Firewall) ConfirmRules() error {
	_, err := f.routes.Apply(f.links)
	for _, table := range f.tables {
		err = errors.Join(err, table.RestoreRules())
	}
	return err
}

func (f *Firewall) addBlackhole(name string) error {
	if slices.ContainsFunc(f.routes.Rules, func(rule netlink.Rule) bool { return rule.IifName == name }) {
		return nil
	}
	f.routes.AddRule(blackholeRulePriority, func(rule *netlink.Rule) { rule.IifName = name })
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
	err = f.addBlackhole(name)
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
	for _, table := range f.tables {
		err = errors.Join(err, table.Close())
	}
	return err
}
