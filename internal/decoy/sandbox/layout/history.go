package layout

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
)

const kernelCommandLine = "BOOT_IMAGE=/vmlinuz root=/dev/vda1 ro quiet"

// EncodeBootRecords returns control.BootRecordCount records.
func EncodeBootRecords(binding protocol.Binding) string {
	bootTime := int(binding.BootTime.Unix())
	boot := control.LoginRecord{Type: control.RecordBoot, Line: "~", User: "reboot", Host: hostmodel.GetKernel(binding).Release, Time: bootTime}
	runLevel := control.LoginRecord{Type: control.RecordRunLevel, PID: '5', Line: "~", User: "runlevel", Host: boot.Host, Time: bootTime + startDelay}
	return string(boot.Encode()) + string(runLevel.Encode())
}

func encodePastLogins(binding protocol.Binding) string {
	var records []byte
	for _, past := range hostmodel.ListPastLogins(binding) {
		login := control.LoginRecord{Type: control.RecordLogin, PID: past.PID, Line: "pts/0", User: past.User, Host: past.Source, Time: int(past.StartTime.Unix())}
		logout := control.LoginRecord{Type: control.RecordLogout, PID: login.PID, Line: login.Line, Time: int(past.EndTime.Unix())}
		records = append(append(records, login.Encode()...), logout.Encode()...)
	}
	return string(records)
}

const kernelMessages = `BIOS-provided physical RAM map:
NX (Execute Disable) protection: active
Hypervisor detected: KVM
kvm-clock: Using msrs 4b564d01 and 4b564d00
Booting paravirtualized kernel on KVM
Kernel command line: ` + kernelCommandLine + `
random: crng init done
rcu: Hierarchical RCU implementation.
smp: Bringing up secondary CPUs ...
devtmpfs: initialized
NET: Registered PF_NETLINK/PF_ROUTE protocol family
PCI: Using configuration type 1 for base access
ACPI: Interpreter enabled
clocksource: Switched to clocksource kvm-clock
NET: Registered PF_INET protocol family
Trying to unpack rootfs image as initramfs...
NET: Registered PF_INET6 protocol family
Run /init as init process
 vda: vda1
EXT4-fs (vda1): mounted filesystem with ordered data mode. Quota mode: none.
systemd[1]: Detected virtualization kvm.
systemd[1]: Hostname set to <HOSTNAME>.
systemd[1]: Queued start job for default target graphical.target.
systemd[1]: Starting systemd-journald.service - Journal Service...
EXT4-fs (vda1): re-mounted. Quota mode: none.
systemd[1]: Started systemd-journald.service - Journal Service.
`

// FormatKernelLog returns the messages of a boot, in the format of syslog(2).
func FormatKernelLog(binding protocol.Binding) string {
	random := rand.New(rand.NewPCG(uint64(binding.BootTime.Unix()), 0))
	log := fmt.Appendf(nil, "<5>[    0.000000] %s\n<6>[    0.000000] Command line: %s\n", hostmodel.GetKernel(binding).Banner, kernelCommandLine)
	microseconds := 0
	for line := range strings.Lines(strings.Replace(kernelMessages, "HOSTNAME", binding.Hostname, 1)) {
		log = fmt.Appendf(log, "<6>[%5d.%06d] %s", microseconds/1e6, microseconds%1e6, line)
		microseconds += random.IntN(160_000)
	}
	return string(log)
}
