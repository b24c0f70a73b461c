package vm

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"libvirt.org/go/libvirtxml"
)

// allowedDevices lists the elements of <devices> that neither lead out of the guest nor
// keep its data, and those whose settings checkDomain examines.
var allowedDevices = []string{
	"emulator", "controller", "lease", "input", "graphics", "sound", "audio", "video", "redirfilter", "hub", "watchdog", "memballoon", "rng", "panic", "iommu", "tpm", "crypto",
	"interface", "disk", "filesystem", "memory", "serial", "parallel", "console", "channel", "redirdev",
}

// checkDomain refuses a domain that would bypass the agent's rules or keep an attacker's
// files. snapshotDisks is nil unless a reset reverts to a snapshot.
func checkDomain(definition *libvirtxml.Domain, interfaceName string, snapshotDisks *libvirtxml.DomainSnapshotDisks) error {
	if definition == nil || definition.Devices == nil || len(definition.Devices.Interfaces) != 1 {
		return fmt.Errorf("expected exactly 1 network interface, the tap %s", interfaceName)
	}
	link := definition.Devices.Interfaces[0]
	if link.Source == nil || link.Source.Ethernet == nil || link.Target == nil || link.Target.Dev != interfaceName {
		return fmt.Errorf("the network interface would bypass containment, expected <interface type='ethernet'> with <target dev='%s'/>", interfaceName)
	}
	for field, value := range reflect.ValueOf(*definition.Devices).Fields() {
		if element, _, _ := strings.Cut(field.Tag.Get("xml"), ","); !value.IsZero() && !slices.Contains(allowedDevices, element) {
			return fmt.Errorf("a <%s> device could bypass containment: remove it", element)
		}
	}
	return errors.Join(checkQEMUArguments(definition.QEMUCommandline), checkCharacterDevices(definition.Devices), checkStorage(definition.Devices, snapshotDisks))
}

func checkQEMUArguments(commandLine *libvirtxml.DomainQEMUCommandline) error {
	if commandLine == nil {
		return nil
	}
	allowedOptions := []string{"-smbios", "-cpu", "-acpitable", "-global", "-machine", "-fw_cfg", "-rtc", "-overcommit"}
	for _, argument := range commandLine.Args {
		if strings.HasPrefix(argument.Value, "-") && !slices.Contains(allowedOptions, argument.Value) {
			return fmt.Errorf("the option %q in <qemu:commandline> could bypass containment, expected only %q", argument.Value, allowedOptions)
		}
	}
	return nil
}

func checkCharacterDevices(devices *libvirtxml.DomainDeviceList) error {
	var sources []*libvirtxml.DomainChardevSource
	for _, device := range devices.Serials {
		sources = append(sources, device.Source)
	}
	for _, device := range devices.Parallels {
		sources = append(sources, device.Source)
	}
	for _, device := range devices.Consoles {
		sources = append(sources, device.Source)
	}
	for _, device := range devices.Channels {
		sources = append(sources, device.Source)
	}
	for _, device := range devices.RedirDevs {
		sources = append(sources, device.Source)
	}
	for _, source := range sources {
		if source != nil && (source.TCP != nil || source.UDP != nil || source.Dev != nil) {
			return errors.New("a character device of type tcp, udp or dev would bypass containment: remove it")
		}
	}
	return nil
}

func checkStorage(devices *libvirtxml.DomainDeviceList, snapshotDisks *libvirtxml.DomainSnapshotDisks) error {
	for _, disk := range devices.Disks {
		isReverted := snapshotDisks != nil && slices.ContainsFunc(snapshotDisks.Disks, func(saved libvirtxml.DomainSnapshotDisk) bool {
			return saved.Name == disk.Target.Dev && (saved.Snapshot == "internal" || saved.Snapshot == "external")
		})
		if !isReverted && disk.ReadOnly == nil && disk.Transient == nil {
			return fmt.Errorf("disk %s would keep an attacker's files: name a snapshot that includes it, or make it <readonly/> or <transient/>", disk.Target.Dev)
		}
	}
	for _, filesystem := range devices.Filesystems {
		if filesystem.ReadOnly == nil {
			return errors.New("a <filesystem> would keep an attacker's files: make it <readonly/>")
		}
	}
	for _, memory := range devices.Memorydevs {
		if memory.Model == "nvdimm" || memory.Model == "virtio-pmem" {
			return fmt.Errorf("<memory model='%s'> would keep an attacker's files: remove it", memory.Model)
		}
	}
	return nil
}
