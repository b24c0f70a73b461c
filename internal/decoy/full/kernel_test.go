package full

import (
	"strings"
	"testing"

	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
)

func TestSlotShowsTheKernelOfItsPersona(t *testing.T) {
	binding := newBinding("ssh", "root")
	binding.Kernel = &protocol.Kernel{Release: "6.1.0-99-amd64", Version: "#1 SMP Debian", Banner: "Linux version 6.1.0-99-amd64 (builder) #1 SMP Debian"}
	client := openShell(t, acquireSlot(t, startMachine(t, Options{}), binding), binding)
	client.expectOutput("uname -snrv; grep -ao 6.1.0-99 /var/log/wtmp | wc -l", "Linux web-07 6.1.0-99-amd64 #1 SMP Debian\n2\n")
	if sandbox.HasIDRanges() {
		client.expectOutput("cat /proc/sys/kernel/{osrelease,version} /proc/version; dmesg | grep -c builder", "6.1.0-99-amd64\n#1 SMP Debian\n"+binding.Kernel.Banner+"\n1\n")
		client.runCommand("hostname changed")
		expectMatch(t, openShell(t, acquireSlot(t, startMachine(t, Options{}), binding), binding).startTerminal(), "^Linux web-07 6.1.0-99-amd64 ")
		client.expectOutput("uname -nr", "changed 6.1.0-99-amd64\n")
	}
}

func TestKnownIssueOfSocketCountersThatIncludeOtherSlots(t *testing.T) {
	machine := startMachine(t, Options{})
	logIn(t, machine, "root").runCommand(`perl -e 'socket $s[$_], 2, 1, 0 for 1 .. 1000; fork and exit; sleep 600' &>/dev/null`)
	output := logIn(t, machine, "root").runCommand(`ss -s | awk '/^TCP:/ { print ($2 >= 1000 ? "shared" : "private") }'`)
	if strings.TrimSpace(output) != "shared" {
		t.Errorf("the counter is %q; delete the known issue", output)
	}
}
