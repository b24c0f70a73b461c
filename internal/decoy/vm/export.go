package vm

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"libvirt.org/go/libvirtxml"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/decoy/sandbox/image"
)

// The files of ExportGuests that all domains share.
const kernelFileName, initrdFileName, diskFileName = "vmlinuz", "initrd", "root.ext4"

// ExportGuests writes the bundled guest into directory, with the definition
// DOMAIN.xml for each of hosts. They must have a libvirt domain and the same image.
func ExportGuests(ctx context.Context, hosts []config.DecoyHost, directory string) (definitionPaths []string, err error) {
	boot, err := image.PrepareBoot(ctx, hosts[0].Image, hosts[0].Directory)
	if err != nil {
		return nil, err
	}
	directory, err = filepath.Abs(directory)
	err = errors.Join(err, os.MkdirAll(directory, 0o755),
		replaceFile(filepath.Join(directory, kernelFileName), newCopier(boot.Kernel)),
		replaceFile(filepath.Join(directory, diskFileName), newCopier(boot.Disk)),
		replaceFile(filepath.Join(directory, initrdFileName), func(output io.Writer) error { return writeInitrd(output, boot, hosts[0].SinkholeDirectory) }))
	for _, host := range hosts {
		path := filepath.Join(directory, host.VM.Libvirt.Domain+".xml")
		definition, marshalErr := buildDomain(host, directory).Marshal()
		err = errors.Join(err, marshalErr, os.WriteFile(path, []byte(definition+"\n"), 0o644))
		definitionPaths = append(definitionPaths, path)
	}
	return definitionPaths, err
}

// replaceFile leaves the previous content to the guests that still use it.
func replaceFile(path string, writeContent func(io.Writer) error) error {
	file, err := os.Create(path + ".partial")
	if err != nil {
		return err
	}
	if err := errors.Join(writeContent(file), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}

func newCopier(sourcePath string) func(io.Writer) error {
	return func(output io.Writer) error {
		source, err := os.Open(sourcePath)
		if err != nil {
			return err
		}
		defer source.Close()
		_, err = io.Copy(output, source)
		return err
	}
}

func buildDomain(host config.DecoyHost, directory string) *libvirtxml.Domain {
	size := host.VM.GetGuestSize()
	return &libvirtxml.Domain{
		Type: "kvm", Name: host.VM.Libvirt.Domain, OnReboot: "destroy",
		Memory:   &libvirtxml.DomainMemory{Value: uint(size.MemoryMiB), Unit: "MiB"},
		VCPU:     &libvirtxml.DomainVCPU{Value: uint(size.CPUCount)},
		CPU:      &libvirtxml.DomainCPU{Mode: "host-model"},
		Features: &libvirtxml.DomainFeatureList{ACPI: &libvirtxml.DomainFeature{}},
		OS: &libvirtxml.DomainOS{
			Type:   &libvirtxml.DomainOSType{Arch: "x86_64", Machine: "pc", Type: "hvm"},
			Kernel: filepath.Join(directory, kernelFileName), Initrd: filepath.Join(directory, initrdFileName), Cmdline: formatKernelArguments(host),
		},
		Devices: &libvirtxml.DomainDeviceList{
			Disks: []libvirtxml.DomainDisk{{
				Driver:   &libvirtxml.DomainDiskDriver{Name: "qemu", Type: "raw"},
				Source:   &libvirtxml.DomainDiskSource{File: &libvirtxml.DomainDiskSourceFile{File: filepath.Join(directory, diskFileName)}},
				Target:   &libvirtxml.DomainDiskTarget{Dev: "vda", Bus: "virtio"},
				ReadOnly: &libvirtxml.DomainDiskReadOnly{},
			}},
			Interfaces: []libvirtxml.DomainInterface{{
				MAC:    &libvirtxml.DomainInterfaceMAC{Address: getHardwareAddress(host).String()},
				Source: &libvirtxml.DomainInterfaceSource{Ethernet: &libvirtxml.DomainInterfaceSourceEthernet{}},
				Target: &libvirtxml.DomainInterfaceTarget{Dev: host.Interface, Managed: "no"},
				Model:  &libvirtxml.DomainInterfaceModel{Type: "virtio"},
			}},
			Serials:    []libvirtxml.DomainSerial{{Source: &libvirtxml.DomainChardevSource{Pty: &libvirtxml.DomainChardevSourcePty{}}}},
			MemBalloon: &libvirtxml.DomainMemBalloon{Model: "none"},
		},
	}
}
