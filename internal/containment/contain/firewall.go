package contain

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/routing"
)

// switchingTypes are the link types that forward frames below the IP layer.
var switchingTypes = []string{"bridge", "openvswitch", "macvlan", "macvtap", "ipvlan", "ipvtap"}

// isolationSysctls keep decoys apart while the decoy namespace has no rules. A new
// namespace inherits the machine's values.
var isolationSysctls = map[string]string{"ipv4/ip_forward": "0", "ipv4/conf/all/rp_filter": "1", "ipv4/conf/default/rp_filter": "1"}

// GetNamespacePath returns where the decoy namespace of an agent is mounted by default.
func GetNamespacePath(agentName string) string {
	return filepath.Join(namespace.NamedDirectory, "decoysplice-"+agentName)
}

// Firewall keeps an agent's decoy interfaces in its decoy namespace, which has no
// other link. It is safe for concurrent use.
//
// Both that namespace and the machine's have their rules in two tables. One outlives
// the process, and no other program can remove the other one.
type Firewall struct {
	thread         *namespace.Thread
	machine, decoy linkSet

	mutex  sync.Mutex
	tables []*nftrule.Table
	routes routing.State
	// lentTaps holds the names for which LendTap is in progress.
	lentTaps map[string]bool
}

// InstallFirewall installs the rules in the decoy namespace, which is that of thread, and
// in the machine's, which is that of the calling thread. It replaces earlier ones atomically.
func InstallFirewall(thread *namespace.Thread) (*Firewall, error) {
	f := &Firewall{thread: thread, lentTaps: map[string]bool{}}
	err := errors.Join(f.machine.open(), thread.Run(f.decoy.open))
	if err == nil && f.machine.namespace.Equal(f.decoy.namespace) {
		err = errors.New("the decoy namespace is the agent's own, expected one without an uplink")
	}
	// Nothing is forwarded between decoys, whatever ip_forward is.
	f.routes.AddRule(replyRulePriority+1, func(rule *netlink.Rule) { rule.IifName, rule.Table = "lo", unix.RT_TABLE_MAIN })
	f.routes.AddRule(replyRulePriority+2, func(*netlink.Rule) {})
	if err == nil {
		err = errors.Join(
			f.installTables(nftrule.OpenTable, TableName),
			f.installTable(nftrule.OpenBridgeTable, TableName, addMachineBridgeRules),
			thread.Run(func() error { return namespace.RestoreSysctls(isolationSysctls) }),
			f.decoy.handle.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: loopbackIndex}}),
			f.ConfirmRules())
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// ProtectRules adds the tables that no other program can remove. They last until Close, and
// only one process in a network namespace can have them. It must run where InstallFirewall did.
func (f *Firewall) ProtectRules() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.installTables(nftrule.OpenOwnedTable, TableName+"_owned")
}

func (f *Firewall) installTables(open func(string) (*nftrule.Table, error), name string) error {
	return errors.Join(f.installTable(open, name, addMachineRules), f.thread.Run(func() error { return f.installTable(open, name, addRules) }))
}

func (f *Firewall) installTable(open func(string) (*nftrule.Table, error), name string, build func(*nftrule.Table)) error {
	table, err := open(name)
	if err != nil {
		return err
	}
	f.tables = append(f.tables, table)
	return table.ReplaceRules(func() { build(table) })
}

// ConfirmRules restores the rules that another program has changed, and brings down each
// interface of the decoy namespace that they do not cover.
func (f *Firewall) ConfirmRules() (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, table := range f.tables {
		err = errors.Join(err, table.RestoreRules())
	}
	_, routeErr := f.routes.Apply(f.decoy.handle)
	return errors.Join(err, routeErr, f.disableForeignInterfaces())
}

func (f *Firewall) disableForeignInterfaces() error {
	devices, err := f.decoy.handle.LinkList()
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		err = nil // The next call sees the rest.
	}
	for _, device := range devices {
		if attributes := device.Attrs(); attributes.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp && checkName(attributes.Name) != nil {
			if downErr := f.decoy.handle.LinkSetDown(device); !errors.Is(downErr, unix.ENODEV) {
				err = errors.Join(err, downErr)
			}
		}
	}
	return err
}

// EnableInterface moves an interface into the decoy namespace, with its IPv4 addresses, and
// brings it up. It refuses one whose frames could travel without passing the rules.
func (f *Firewall) EnableInterface(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.lentTaps[name] {
		return nil
	}
	device, links, err := f.findInterface(name)
	if err == nil && slices.Contains(switchingTypes, device.Type()) {
		return fmt.Errorf("interface %s has type %s, which switches frames past the rules", name, device.Type())
	}
	if err == nil && links == &f.machine {
		device, err = f.machine.moveInterface(device, &f.decoy)
	}
	switch {
	case err != nil:
		return err
	case device.Attrs().MasterIndex != 0:
		return fmt.Errorf("interface %s has a master device, so its frames would bypass the rules", name)
	case device.Attrs().Flags&net.FlagUp != 0:
		return nil
	}
	if err := f.decoy.restoreAddresses(device); err != nil {
		return err
	}
	return f.decoy.handle.LinkSetUp(device)
}

// DisableInterface brings an interface down.
func (f *Firewall) DisableInterface(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	device, links, err := f.findInterface(name)
	if err != nil {
		return err
	}
	return links.handle.LinkSetDown(device)
}

// LendTap calls openTap while the tap called name is in the machine's namespace, down and without
// addresses: a hypervisor opens a tap by name. Another type of interface stays where it is.
func (f *Firewall) LendTap(name string, openTap func() error) error {
	isLent, err := f.beginLoan(name)
	if err == nil {
		err = openTap()
	}
	if !isLent {
		return err
	}
	f.mutex.Lock()
	delete(f.lentTaps, name)
	f.mutex.Unlock()
	return errors.Join(err, f.EnableInterface(name))
}

func (f *Firewall) beginLoan(name string) (isLent bool, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	device, links, err := f.findInterface(name)
	if errors.As(err, new(netlink.LinkNotFoundError)) {
		device, err = nil, nil // A reset_command can create it.
	}
	if err != nil || device != nil && device.Type() != "tuntap" {
		return false, err
	}
	f.lentTaps[name] = true
	if device != nil && links == &f.decoy {
		_, err = f.decoy.moveInterface(device, &f.machine)
	}
	return true, err
}

func checkName(interfaceName string) error {
	if !strings.HasPrefix(interfaceName, config.DecoyInterfacePrefix) {
		return fmt.Errorf("interface %s does not start with %q", interfaceName, config.DecoyInterfacePrefix)
	}
	return nil
}

// findInterface prefers the decoy namespace.
func (f *Firewall) findInterface(name string) (netlink.Link, *linkSet, error) {
	if err := checkName(name); err != nil {
		return nil, nil, err
	}
	links := &f.decoy
	device, err := links.handle.LinkByName(name)
	if errors.As(err, new(netlink.LinkNotFoundError)) {
		links = &f.machine
		device, err = links.handle.LinkByName(name)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("interface %s: %w", name, err)
	}
	return device, links, nil
}

// Close leaves the rules installed and the interfaces as they are.
func (f *Firewall) Close() (err error) {
	f.machine.close()
	f.decoy.close()
	for _, table := range f.tables {
		err = errors.Join(err, table.Close())
	}
	return err
}
