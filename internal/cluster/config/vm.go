package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"net/url"
	"time"

	"decoysplice/internal/protocol"
)

const (
	defaultLifetime     = 24 * time.Hour
	defaultDrainTimeout = time.Hour
	defaultStartTimeout = 5 * time.Minute
	defaultCPUCount     = 2
	defaultMemoryMiB    = 2048
	minMemoryMiB        = 512
	// defaultWholeMemoryMiB is the size that the guest reports, all of which its visitor can use.
	defaultWholeMemoryMiB = 8192
	// guestPrefixLength is that of the link between an agent and a bundled guest.
	guestPrefixLength = 30
)

// VM makes the agent responsible for the state of a full host. Exactly one of
// QEMU, Libvirt and ResetCommand is set.
type VM struct {
	QEMU    *QEMU    `yaml:"qemu,omitempty"`
	Libvirt *Libvirt `yaml:"libvirt,omitempty"`
	// ResetCommand is as in External.
	ResetCommand []string `yaml:"reset_command,omitempty"`
	// Whole gives the machine to one visit at a time, with root over its kernel.
	// An external host is always whole.
	Whole bool `yaml:"whole,omitempty"`
	// Lifetime is the longest time from a reset to the next drain.
	Lifetime time.Duration `yaml:"lifetime,omitempty"`
	// DrainTimeout is how long a drain waits for the remaining visits.
	DrainTimeout time.Duration `yaml:"drain_timeout,omitempty"`
	// StartTimeout limits a reset and the wait for the host's ports.
	StartTimeout time.Duration `yaml:"start_timeout,omitempty"`
}

// QEMU is the size of a bundled guest that runs as a child of the agent.
type QEMU struct {
	CPUCount  int `yaml:"cpus,omitempty"`
	MemoryMiB int `yaml:"memory_mib,omitempty"`
}

// Libvirt names a domain that the operator has defined.
type Libvirt struct {
	URI    string `yaml:"uri,omitempty"`
	Domain string `yaml:"domain"`
	// Snapshot is the clean state. Without it, a reset restarts the domain, which
	// must then have no disk that keeps changes.
	Snapshot string `yaml:"snapshot,omitempty"`
}

// GetGuestSize returns QEMU with its defaults, which also apply to an exported domain.
func (v VM) GetGuestSize() QEMU {
	size := QEMU{CPUCount: defaultCPUCount, MemoryMiB: defaultMemoryMiB}
	if v.Whole {
		size.MemoryMiB = defaultWholeMemoryMiB
	}
	if v.QEMU == nil {
		return size
	}
	return QEMU{CPUCount: cmp.Or(v.QEMU.CPUCount, size.CPUCount), MemoryMiB: cmp.Or(v.QEMU.MemoryMiB, size.MemoryMiB)}
}

// ParseURI returns URI or its default.
func (l Libvirt) ParseURI() (*url.URL, error) { return url.Parse(l.getURI()) }

func (l Libvirt) getURI() string { return cmp.Or(l.URI, "qemu:///system") }

// IsVM reports whether the agent resets the host.
func (h DecoyHost) IsVM() bool { return h.VM != nil || h.IsSingleSlot() }

// TakesHostKeys reports whether a visit's machine gets the host keys of the contacted address.
func (h DecoyHost) TakesHostKeys() bool {
	return h.IsSingleSlot() && (h.External == nil || h.External.SetIdentity)
}

// GetVM returns the settings of a host for which IsVM is true, with their defaults.
func (h DecoyHost) GetVM() (settings VM) {
	if h.VM != nil {
		settings = *h.VM
	}
	if h.External != nil && len(h.External.ResetCommand) > 0 {
		settings.ResetCommand = h.External.ResetCommand
	}
	settings.Lifetime = cmp.Or(settings.Lifetime, defaultLifetime)
	settings.DrainTimeout = cmp.Or(settings.DrainTimeout, defaultDrainTimeout)
	settings.StartTimeout = cmp.Or(settings.StartTimeout, defaultStartTimeout)
	return settings
}

// GetGuestLink returns the ends of the link of a bundled guest that has address.
func GetGuestLink(address netip.Addr) (agent, guest netip.Prefix) {
	return netip.PrefixFrom(address.Prev(), guestPrefixLength), netip.PrefixFrom(address, guestPrefixLength)
}

// validateVM expects a host with at least one decoy.
func (h *DecoyHost) validateVM(v validator) {
	settings, driverCount := h.VM, 0
	hasExternalCommand := h.External != nil && len(h.External.ResetCommand) > 0
	for _, isSet := range []bool{settings.QEMU != nil, settings.Libvirt != nil, len(settings.ResetCommand) > 0, hasExternalCommand} {
		if isSet {
			driverCount++
		}
	}
	if driverCount != 1 {
		v.reportf("decoy host %q has %d of the keys qemu, libvirt and reset_command, expected 1", h.Name, driverCount)
	}
	if len(h.Decoys) != 1 || h.Decoys[0].Tier != protocol.Full {
		v.reportf("decoy host %q has the key vm, so it needs exactly 1 decoy, of tier %q", h.Name, protocol.Full)
	}
	durations := map[string]time.Duration{"lifetime": settings.Lifetime, "drain_timeout": settings.DrainTimeout, "start_timeout": settings.StartTimeout}
	for _, key := range sortKeys(durations) {
		if value := durations[key]; value != 0 && value < time.Second {
			v.selectPath(key).reportf("%s is %s, expected at least 1s", key, value)
		}
	}
	if settings.Libvirt != nil {
		settings.Libvirt.validate(v.selectPath("libvirt"))
	}
	if settings.QEMU != nil {
		h.validateQEMU(v.selectPath("qemu"))
	}
}

func (l Libvirt) validate(v validator) {
	if l.Domain == "" {
		v.selectPath("domain").reportf("domain is empty, expected the name of a libvirt domain")
	}
	if uri, err := l.ParseURI(); err != nil || uri.Scheme == "" {
		v.selectPath("uri").reportf("uri is %q, expected a libvirt URI such as qemu:///system", l.URI)
	}
}

func (h *DecoyHost) validateQEMU(v validator) {
	size := h.VM.GetGuestSize()
	if size.CPUCount < 1 {
		v.selectPath("cpus").reportf("cpus is %d, expected at least 1", size.CPUCount)
	}
	if size.MemoryMiB < minMemoryMiB {
		v.selectPath("memory_mib").reportf("memory_mib is %d, expected at least %d", size.MemoryMiB, minMemoryMiB)
	}
	if h.External != nil {
		v.reportf("qemu runs the bundled guest, which is not external: use libvirt or reset_command")
	}
	if err := CheckGuestAddress(h.Address); err != nil {
		v.reportf("%v", err)
	}
}

// CheckGuestAddress requires both results of GetGuestLink to be host addresses of one network.
func CheckGuestAddress(address netip.Addr) error {
	if agent, guest := GetGuestLink(address); guest.Masked().Addr().Next() != agent.Addr() {
		return fmt.Errorf("address is %s, expected the second host address of a /%d network, such as 10.1.0.2 or 10.1.0.6", address, guestPrefixLength)
	}
	return nil
}
