package vm

import (
	"context"
	"fmt"

	"github.com/digitalocean/go-libvirt"
	"libvirt.org/go/libvirtxml"

	"decoysplice/internal/cluster/config"
)

// libvirtMachine connects for each reset, so that a restart of libvirtd has no effect.
type libvirtMachine struct {
	settings      config.Libvirt
	interfaceName string
}

func (m libvirtMachine) Reset(ctx context.Context) (context.Context, error) {
	result := make(chan error, 1)
	go func() { result <- m.connectAndReset(ctx) }() // the library's calls take no context
	var err error
	select {
	case err = <-result:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("libvirt domain %q: %w", m.settings.Domain, err)
	}
	return context.Background(), nil
}

func (m libvirtMachine) connectAndReset(ctx context.Context) error {
	uri, err := m.settings.ParseURI()
	if err != nil {
		return err
	}
	client, err := libvirt.ConnectToURI(uri)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = client.Disconnect() }) // the reset has its own result
	domain, err := client.DomainLookupByName(m.settings.Domain)
	if err != nil {
		return err
	}
	if m.settings.Snapshot == "" {
		return m.restartDomain(client, domain)
	}
	return m.revertDomain(client, domain)
}

func (m libvirtMachine) restartDomain(client *libvirt.Libvirt, domain libvirt.Domain) error {
	description, err := client.DomainGetXMLDesc(domain, libvirt.DomainXMLInactive)
	if err != nil {
		return err
	}
	var definition libvirtxml.Domain
	if err := definition.Unmarshal(description); err != nil {
		return err
	}
	if err := m.checkDevices(&definition); err != nil {
		return err
	}
	isActive, err := client.DomainIsActive(domain)
	if err == nil && isActive != 0 {
		err = client.DomainDestroy(domain)
	}
	if err != nil {
		return err
	}
	return client.DomainCreate(domain)
}

func (m libvirtMachine) revertDomain(client *libvirt.Libvirt, domain libvirt.Domain) error {
	snapshot, err := client.DomainSnapshotLookupByName(domain, m.settings.Snapshot, 0)
	if err != nil {
		return err
	}
	description, err := client.DomainSnapshotGetXMLDesc(snapshot, 0)
	if err != nil {
		return err
	}
	var definition libvirtxml.DomainSnapshot
	if err := definition.Unmarshal(description); err != nil {
		return err
	}
	if err := m.checkDevices(definition.Domain); err != nil {
		return err
	}
	return client.DomainRevertToSnapshot(snapshot, uint32(libvirt.DomainSnapshotRevertRunning|libvirt.DomainSnapshotRevertForce))
}

// checkDevices refuses a domain that would bypass the agent's rules or keep an attacker's files.
func (m libvirtMachine) checkDevices(definition *libvirtxml.Domain) error {
	if definition == nil || definition.Devices == nil || len(definition.Devices.Interfaces) != 1 {
		return fmt.Errorf("expected exactly 1 network interface, the tap %s", m.interfaceName)
	}
	link := definition.Devices.Interfaces[0]
	if link.Source == nil || link.Source.Ethernet == nil || link.Target == nil || link.Target.Dev != m.interfaceName {
		return fmt.Errorf("the network interface would bypass containment, expected <interface type='ethernet'> with <target dev='%s'/>", m.interfaceName)
	}
	for _, disk := range definition.Devices.Disks {
		if m.settings.Snapshot == "" && disk.ReadOnly == nil && disk.Transient == nil {
			return fmt.Errorf("disk %s would keep an attacker's files: name a snapshot, or make the disk <readonly/> or <transient/>", disk.Target.Dev)
		}
	}
	return nil
}

// Close leaves the domain running. The containment rules outlive the agent.
func (libvirtMachine) Close() error { return nil }
