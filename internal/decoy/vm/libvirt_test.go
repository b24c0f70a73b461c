package vm

import (
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/digitalocean/go-libvirt"
	"libvirt.org/go/libvirtxml"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
)

// startLibvirt runs an unprivileged libvirtd without a network. The URI selects its
// test driver, which starts no guest.
func startLibvirt(t *testing.T) (client *libvirt.Libvirt, settings config.Libvirt) {
	const nobodyID = 65534
	testenv.RequireRoot(t)
	directory, err := os.MkdirTemp("", "libvirt")
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, os.Chown(directory, nobodyID, nobodyID))
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "/usr/sbin/libvirtd"))
	command.Env = []string{"HOME=" + directory, "XDG_RUNTIME_DIR=" + directory}
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
	testenv.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // it was killed
		os.RemoveAll(directory)
	})
	settings.URI = "test+unix:///default?socket=" + directory + "/libvirt/libvirt-sock"
	uri, err := settings.ParseURI()
	testenv.RequireNoError(t, err)
	testenv.WaitUntil(t, "libvirtd answers", func() bool {
		client, err = libvirt.ConnectToURI(uri)
		return err == nil
	})
	return client, settings
}

// checkingLender fails its test if domain runs at the start of a loan.
type checkingLender struct {
	t      *testing.T
	client *libvirt.Libvirt
	domain libvirt.Domain
}

func (l checkingLender) LendTap(_ string, openTap func() error) error {
	if state, _, err := l.client.DomainGetState(l.domain, 0); err != nil || state == int32(libvirt.DomainRunning) {
		l.t.Errorf("the used guest has the state %d (error %v) while its tap is outside the decoy namespace", state, err)
	}
	return openTap()
}

func TestLibvirtResetsOnlyDomainsThatAreContainedAndForget(t *testing.T) {
	client, settings := startLibvirt(t)
	makeWritable := func(devices *libvirtxml.DomainDeviceList) { devices.Disks[0].ReadOnly = nil }
	for name, current := range map[string]struct {
		edit                    func(*libvirtxml.DomainDeviceList)
		snapshot, expectedError string
	}{
		"exported":      {edit: func(*libvirtxml.DomainDeviceList) {}},
		"snapshot":      {edit: makeWritable, snapshot: "clean"},
		"writable-disk": {edit: makeWritable, expectedError: "disk vda would keep"},
		"second-interface": {snapshot: "clean", expectedError: "exactly 1 network interface", edit: func(devices *libvirtxml.DomainDeviceList) {
			devices.Interfaces = append(devices.Interfaces, libvirtxml.DomainInterface{Source: devices.Interfaces[0].Source})
		}},
		"disk-outside-snapshot": {snapshot: "clean", expectedError: "disk vda would keep", edit: func(devices *libvirtxml.DomainDeviceList) {
			devices.Disks[0].ReadOnly, devices.Disks[0].Snapshot = nil, "no"
		}},
		"filesystem": {expectedError: "<filesystem> would keep", edit: func(devices *libvirtxml.DomainDeviceList) {
			devices.Filesystems = []libvirtxml.DomainFilesystem{{
				Source: &libvirtxml.DomainFilesystemSource{Mount: &libvirtxml.DomainFilesystemSourceMount{Dir: "/shared"}}, Target: &libvirtxml.DomainFilesystemTarget{Dir: "shared"},
			}}
		}},
		"hostdev": {expectedError: "<hostdev>", edit: func(devices *libvirtxml.DomainDeviceList) {
			source := &libvirtxml.DomainHostdevSubsysPCISource{Address: &libvirtxml.DomainAddressPCI{Bus: new(uint(3))}}
			devices.Hostdevs = []libvirtxml.DomainHostdev{{SubsysPCI: &libvirtxml.DomainHostdevSubsysPCI{Source: source}}}
		}},
		"tcp-serial": {expectedError: "character device", edit: func(devices *libvirtxml.DomainDeviceList) {
			devices.Serials[0].Source = &libvirtxml.DomainChardevSource{TCP: &libvirtxml.DomainChardevSourceTCP{Mode: "connect", Host: "127.0.0.1", Service: "9"}}
		}},
		"bridge": {expectedError: "bypass containment", edit: func(devices *libvirtxml.DomainDeviceList) {
			devices.Interfaces[0] = libvirtxml.DomainInterface{Source: &libvirtxml.DomainInterfaceSource{Bridge: &libvirtxml.DomainInterfaceSourceBridge{Bridge: "br0"}}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			settings.Domain, settings.Snapshot = name, current.snapshot
			host := config.DecoyHost{Interface: "decoy0", Address: netip.MustParseAddr("10.1.0.2"), VM: &config.VM{Libvirt: &settings}}
			definition := buildDomain(host, "/guest")
			definition.Type, definition.CPU, definition.OS.Type = "test", nil, &libvirtxml.DomainOSType{Type: "hvm"}
			current.edit(definition.Devices)
			description, err := definition.Marshal()
			testenv.RequireNoError(t, err)
			domain, err := client.DomainDefineXML(description)
			testenv.RequireNoError(t, err)
			testenv.RequireNoError(t, client.DomainCreate(domain))
			_, err = client.DomainSnapshotCreateXML(domain, "<domainsnapshot><name>clean</name></domainsnapshot>", 0)
			testenv.RequireNoError(t, err)
			testenv.RequireNoError(t, client.DomainSetMemory(domain, 1<<20)) // the state that a reset must undo

			machine, err := Open(host, "", checkingLender{t, client, domain})
			testenv.RequireNoError(t, err)
			_, resetErr := machine.Reset(t.Context())
			if current.expectedError != "" {
				if resetErr == nil || !strings.Contains(resetErr.Error(), current.expectedError) {
					t.Errorf("the error is %v, expected %q", resetErr, current.expectedError)
				}
				return
			}
			testenv.RequireNoError(t, resetErr)
			state, _, memoryKiB, _, _, err := client.DomainGetInfo(domain)
			if err != nil || state != uint8(libvirt.DomainRunning) || memoryKiB != 2<<20 {
				t.Errorf("the domain has the state %d and %d KiB (error %v), expected it to run with 2 GiB", state, memoryKiB, err)
			}
		})
	}
}
