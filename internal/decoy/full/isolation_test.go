package full

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func createHostFile(t *testing.T) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "host-only")
	testenv.RequireNoError(t, os.WriteFile(path, []byte("marker"), 0o644))
	return path
}

func TestSlotHasNothingOfTheHost(t *testing.T) {
	path := createHostFile(t)
	t.Setenv("HOST_ONLY", "marker")
	inheritable, err := unix.Open(path, unix.O_RDONLY, 0)
	testenv.RequireNoError(t, err)
	defer unix.Close(inheritable)

	client := logIn(t, startMachine(t, Options{}), "root")
	for _, prefix := range []string{"", "/usr/..", "/proc/1/root", "/proc/2/root", "/proc/self/root/.."} {
		client.expectOutput(fmt.Sprintf("cat %s%s 2>/dev/null; echo $?", prefix, path), "1\n")
	}
	// A process whose working directory lies outside its root still stops at the slot's root.
	client.expectOutput(`perl -e 'chdir "/"; chroot "/tmp" or die; chdir ".." for 1..9; chroot "."; exec "cat", "/etc/hostname"'`, "web-07\n")
	client.expectOutput("echo $HOST_ONLY; ls /proc/self/fd", "\n0\n1\n2\n3\n")
	client.expectOutput("find /home /opt /usr/local /usr/src /tmp -type f", "")
	// The host's root owns this directory, and has no id in the sandbox.
	client.expectOutput("stat -c %U /proc/sys", "nobody\n")
	for _, kind := range []string{"cgroup", "ipc", "mnt", "net", "pid", "time", "user", "uts"} {
		host, err := os.Readlink("/proc/self/ns/" + kind)
		testenv.RequireNoError(t, err)
		if inside := client.runCommand("readlink -n /proc/self/ns/" + kind); inside == host || !strings.HasPrefix(inside, kind) {
			t.Errorf("the slot is in namespace %q and the host in %q", inside, host)
		}
	}
}

func TestSlotHasReducedPrivileges(t *testing.T) {
	machine := startMachine(t, Options{})
	logIn(t, machine, "admin").expectOutput("grep CapEff /proc/self/status", "CapEff:\t0000000000000000\n")
	client := logIn(t, machine, "root")
	for _, command := range []string{"umount /proc/1", "unshare --user true", "ip link set lo down", "mknod /tmp/disk b 254 0"} {
		expectMatch(t, client.runCommand(command), "not permitted|Permission denied|must be (root|superuser)")
	}
	client.expectOutput("grep Seccomp: /proc/self/status", "Seccomp:\t2\n")
	client.expectOutput("for number in {1..64}; do kill -$number 1; done; sleep 0.1", "")
	client.expectOutput("grep -E 'Sig(Blk|Ign)' /proc/self/status", "SigBlk:\t0000000000000000\nSigIgn:\t0000000000000000\n")
}

func TestSharedFilesAreUnchangedByAnotherSlot(t *testing.T) {
	service := startMachine(t, newDatabaseOptions(t, "postgres")).services["postgres"].(*sandboxService)
	user := "postgres"
	if sandbox.HasIDRanges() {
		user = "root"
	}
	for range 2 {
		slot, err := service.startSlot(t.Context(), service.options)
		testenv.RequireNoError(t, err)
		defer slot.Close()
		testenv.RequireNoError(t, slot.sandbox.Run(t.Context(), sandbox.Command{User: user, Script: `
			cd /var/lib/postgresql/*/main
			[[ $(cat /proc/1/comm pg_ident.conf) == systemd*'\1' ]]
			echo changed >>pg_ident.conf
			echo changed >/proc/1/comm || true`}, nil))
	}
}

func TestSlotHasNoRouteToTheHost(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	defer listener.Close()
	client := logIn(t, startMachine(t, Options{}), "root")
	client.expectOutput("grep -Lx down /sys/class/net/*/operstate; tail -n +2 /proc/net/route", "/sys/class/net/lo/operstate\n")
	expectMatch(t, client.runCommand(fmt.Sprintf("echo >/dev/tcp/127.0.0.1/%d", listener.Addr().(*net.TCPAddr).Port)), "Connection refused")
}

func TestGuestIgnoresReplacedLoginFiles(t *testing.T) {
	binding := newBinding("ssh", "root")
	slot := acquireSlot(t, startMachine(t, Options{}), binding)
	openShell(t, slot, binding).expectOutput("ln -sf /proc/version /etc/motd; rm /run/utmp /var/log/wtmp; mkfifo /run/utmp /var/log/wtmp", "")
	expectMatch(t, openShell(t, slot, binding).startTerminal(), `^Linux web-07 .*\r\nroot@web-07:~# $`)
}

// Each command asks for a bounded amount, so a missing limit cannot harm the host.
func TestExhaustionStaysInItsSlot(t *testing.T) {
	testenv.RequireProgram(t, "perl")
	machine := startMachine(t, Options{Limits: Limits{DiskBytes: 32 << 20, MemoryBytes: 64 << 20, ProcessCount: 64}})
	for name, test := range map[string]struct{ command, pattern string }{
		"disk":   {"head -c 100M /dev/zero >/tmp/large", "No space left"},
		"inodes": {"cd /tmp; seq 5000 | xargs touch 2>&1 | tail -n 1", "No space left"},
		"processes": {
			`perl -e 'for (1..200) { defined($pid = fork) or die $!; $pid or close(STDOUT), close(STDERR), sleep(600), exit }'`,
			"Resource temporarily unavailable",
		},
		"memory": {`for i in 1 2 3 4; do perl -e '$_ = "x"; $_ x= 30e6; sleep 30' &>/dev/null & done; wait -n; echo $?`, "^137\n"},
		"memory with a FIFO in /proc": {
			`rm -f /proc/214/status; mkfifo /proc/214/status; perl -e '$_ = "x"; $_ x= 100e6; sleep 30' &>/dev/null & wait -n; echo $?`, "(?m)^137$",
		},
	} {
		t.Run(name, func(t *testing.T) {
			neighbor := logIn(t, machine, "root")
			expectMatch(t, logIn(t, machine, "root").runCommand(test.command), test.pattern)
			for _, client := range []*shellClient{neighbor, logIn(t, machine, "root")} {
				client.expectOutput("for i in {1..20}; do sleep 0.1 & done; head -c 20M /dev/zero | tail >/tmp/a; wc -c </tmp/a", "20971520\n")
			}
		})
	}
}

// recordingNetwork reports each call with the inode of its namespace.
type recordingNetwork struct {
	calls chan string
	inode uint64
}

func (n recordingNetwork) Attach(namespace *os.File) (Attachment, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(namespace.Fd()), &status)
	return recordingNetwork{n.calls, status.Ino}, err
}

func (n recordingNetwork) Bind(binding protocol.Binding) error {
	n.calls <- fmt.Sprintln("bind", binding.Hostname, n.inode)
	return nil
}

func (n recordingNetwork) AddInterface() error {
	n.calls <- fmt.Sprintln("add interface", n.inode)
	return nil
}

func (recordingNetwork) PrepareDestination(byte, netip.AddrPort) {}

func (n recordingNetwork) Close() error {
	n.calls <- fmt.Sprintln("close", n.inode)
	return nil
}

func TestNetworkAttachmentFollowsTheSlot(t *testing.T) {
	network, binding := recordingNetwork{calls: make(chan string, 8)}, newBinding("ssh", "root")
	slot := acquireSlot(t, startMachine(t, Options{Network: network}), binding)
	inode := openShell(t, slot, binding).runCommand("hostname -I >/dev/null; stat -Lc %i /proc/self/ns/net")
	testenv.RequireNoError(t, slot.Close())
	expectMatch(t, <-network.calls+<-network.calls+<-network.calls, "^bind web-07 "+inode+"add interface "+inode+"close "+inode+"$")
}

func TestInterceptedPrograms(t *testing.T) {
	network, binding := recordingNetwork{calls: make(chan string, 8)}, newBinding("ssh", "root")
	slot := acquireSlot(t, startMachine(t, Options{Network: network}), binding)
	client, name := openShell(t, slot, binding), make([]byte, 5)
	shell.NewTempNames(binding).FillName(name)
	client.expectOutput("mktemp -d /tmp/XXXXX.d; ls /tmp", fmt.Sprintf("/tmp/%s.d\n%[1]s.d\n", name))
	client.expectOutput("mount | grep -c 'on / type ext4'", "1\n")
	testenv.RequireNoError(t, slot.Close())
	expectMatch(t, <-network.calls+<-network.calls, "^bind .*\nclose ")
}

func createDirectoryOf(t *testing.T, hostID int) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "machine-test")
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	testenv.RequireNoError(t, os.Chown(directory, hostID, hostID))
	return directory
}

// newTestCommand runs a copy of the test binary with a single user id.
func newTestCommand(t *testing.T, hostID, innerID int, cacheDirectory string, arguments ...string) *exec.Cmd {
	t.Helper()
	requireHostRoot(t)
	directory := createDirectoryOf(t, hostID)
	executable, err := os.Executable()
	testenv.RequireNoError(t, err)
	// A descriptor open for writing here could leak into a concurrent fork.
	testenv.RequireNoError(t, exec.Command("cp", executable, directory+"/machine.test").Run())

	command := exec.CommandContext(t.Context(), directory+"/machine.test", arguments...)
	command.Dir, command.Env = directory, append(os.Environ(), "TMPDIR="+directory, "XDG_CACHE_HOME="+cacheDirectory, rootlessRunVariable+"=true")
	idMap := []syscall.SysProcIDMap{{ContainerID: innerID, HostID: hostID, Size: 1}}
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER, UidMappings: idMap, GidMappings: idMap, GidMappingsEnableSetgroups: true,
		Credential: &syscall.Credential{Uid: uint32(innerID), Gid: uint32(innerID)},
	}
	return command
}

// rootlessRunVariable is set in the environment of newTestCommand.
const rootlessRunVariable = "DECOYSPLICE_TEST_ROOTLESS"

// requireHostRoot leaves a test out of the rootless repetition, whose parent process runs it.
func requireHostRoot(t *testing.T) {
	t.Helper()
	if os.Getenv(rootlessRunVariable) != "" {
		t.Skip("the parent process runs this test")
	}
	testenv.Require(t, sandbox.HasIDRanges(), "the test needs root")
}

func TestRootlessMachinePassesTheSameTests(t *testing.T) {
	const hostID = 54321
	requireHostRoot(t)
	cacheDirectory := createDirectoryOf(t, hostID) // so that the image is unpacked once
	var runs sync.WaitGroup
	for name, innerID := range map[string]int{"mapped to root": 0, "mapped to itself": hostID} {
		command := newTestCommand(t, hostID, innerID, cacheDirectory, "-test.skip=^TestReal|^TestBuffers|^TestKnownIssue")
		runs.Go(func() {
			if output, err := command.CombinedOutput(); err != nil {
				t.Errorf("%s: %v:\n%s", name, err, output)
			}
		})
	}
	t.Parallel() // The package's sequential tests continue meanwhile.
	runs.Wait()
}

func TestRootlessMachineRefusesToMapHostRoot(t *testing.T) {
	t.Parallel()
	output, _ := newTestCommand(t, 0, 0, t.TempDir(), "-test.run=^TestSCPUpload$").CombinedOutput()
	expectMatch(t, string(output), "maps the host's root")
}

func TestUploadedScriptFindsTheInterfaceAndTheDaemons(t *testing.T) {
	network := recordingNetwork{calls: make(chan string, 8)}
	client := logIn(t, startMachine(t, Options{Network: network}), "root")
	client.uploadFile("/tmp/a", "#!/bin/sh\ncat /proc/net/dev /proc/[0-9]*/comm | grep -x cron")
	client.expectOutput("sh /tmp/a", "cron\n")
	expectMatch(t, <-network.calls+<-network.calls, "add interface")
}
