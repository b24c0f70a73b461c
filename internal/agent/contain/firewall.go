package contain

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"reflect"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/nftrule"
)

// switchingTypes are the link types that forward frames below the IP layer.
var switchingTypes = []string{"bridge", "openvswitch", "macvlan", "macvtap", "ipvlan", "ipvtap"}

// Firewall manages the rules and the decoy interfaces of one network namespace.
// It is not safe for concurrent use.
type Firewall struct {
	table     *nftrule.Table
	links     *netlink.Handle
	installed nftrule.Snapshot
}

// InstallFirewall installs the rules in the network namespace of the calling
// thread, replacing earlier ones atomically. Nothing ever removes them.
func InstallFirewall() (*Firewall, error) {
	table, err := nftrule.OpenTable(TableName)
	if err != nil {
		return nil, err
	}
	links, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("connect to rtnetlink: %w", err), table.Close())
	}
	firewall := &Firewall{table: table, links: links}
	if err := firewall.installRules(); err != nil {
		return nil, errors.Join(err, firewall.Close())
	}
	return firewall, nil
}

func (f *Firewall) installRules() (err error) {
	if err = f.table.ReplaceRules(func() { addRules(f.table) }); err == nil {
		f.installed, err = f.table.ReadSnapshot()
	}
	return err
}

// ConfirmRules reads the rules back, and restores them if another program has
// changed them.
func (f *Firewall) ConfirmRules() error {
	current, err := f.table.ReadSnapshot()
	if err == nil && reflect.DeepEqual(current, f.installed) {
		return nil
	}
	slog.Error("containment rules were changed or removed; restoring them", "table", TableName)
	return f.installRules()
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
	case device.Attrs().Flags&net.FlagUp != 0:
		return nil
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
func (f *Firewall) Close() error {
	f.links.Close()
	return f.table.Close()
}
