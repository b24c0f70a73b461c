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
	taps          TapLender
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
	if err := checkDomain(&definition, m.interfaceName, nil); err != nil {
		return err
	}
	isActive, err := client.DomainIsActive(domain)
	if err == nil && isActive != 0 {
		err = client.DomainDestroy(domain)
	}
	if err != nil {
		return err
	}
	// The domain would resume from a managed save image instead of booting.
	isSaved, err := client.DomainHasManagedSaveImage(domain, 0)
	if err == nil && isSaved != 0 {
		err = client.DomainManagedSaveRemove(domain, 0)
	}
	if err != nil {
		return err
	}
	return m.taps.LendTap(m.interfaceName, func() error { return client.DomainCreate(domain) })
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
	if err := checkDomain(definition.Domain, m.interfaceName, definition.Disks); err != nil {
		return err
	}
	// No attacker's program may run while the tap is lent.
	state, _, err := client.DomainGetState(domain, 0)
	if err == nil && state == int32(libvirt.DomainRunning) {
		err = client.DomainSuspend(domain)
	}
	if err != nil {
		return err
	}
	return m.taps.LendTap(m.interfaceName, func() error {
		return client.DomainRevertToSnapshot(snapshot, uint32(libvirt.DomainSnapshotRevertRunning|libvirt.DomainSnapshotRevertForce))
	})
}

// Close leaves the domain running. The decoy namespace outlives the agent.
func (libvirtMachine) Close() error { return nil }
