// Package conformance compares the SSH adapter with a live sshd, and runs real
// clients through the adapter to that sshd. As root, the tests run in private
// network, mount and PID namespaces.
package conformance

import (
	"bytes"
	"cmp"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"
	xssh "golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/ssh"
	"decoysplice/internal/protocol/ssh/sshtest"
)

// serverPair is an sshd and an adapter with equal settings, each on port 22 of
// its loopback address. The adapter relays to the sshd of stockServers.
type serverPair struct {
	sshdHost, adapterHost string
	sshdOptions           string
	settings              map[string]string
}

var (
	stockServers       = serverPair{"127.0.0.1", "127.0.0.2", "MaxStartups 1000", map[string]string{"max_startups": "1000"}}
	startupServers     = serverPair{"127.0.1.1", "127.0.1.2", "", map[string]string{}}
	graceTimeServers   = serverPair{"127.0.2.1", "127.0.2.2", "LoginGraceTime 2", map[string]string{"login_grace_time": "2"}}
	interactiveServers = serverPair{
		"127.0.3.1", "127.0.3.2", "KbdInteractiveAuthentication yes",
		map[string]string{"auth_methods": "publickey,password,keyboard-interactive"},
	}
	serverPairs = []serverPair{stockServers, startupServers, graceTimeServers, interactiveServers}
)

const (
	// debianOptions is Debian's sshd_config, except that root may log in.
	debianOptions = `
KbdInteractiveAuthentication no
UsePAM yes
X11Forwarding yes
XAuthLocation /nonexistent
PrintMotd no
AcceptEnv LANG LC_*
Subsystem sftp /usr/lib/openssh/sftp-server
PermitRootLogin yes
PidFile none
HostKey /run/key0
HostKey /run/key1
HostKey /run/key2
`
	// pamStack is Debian's authentication stack without the delay after a failure.
	pamStack = `
auth [success=1 default=ignore] pam_unix.so nullok nodelay
auth requisite pam_deny.so
auth required pam_permit.so
account required pam_permit.so
session required pam_permit.so
`
	// userKeyPath is authorized for root. It is the Ed25519 host key.
	userKeyPath = "/run/key2"
	// passwordHash is sshtest.Password in a format that is fast to check.
	passwordHash = "$1$testsalt$DFXJGDAOZ4/phjxlCNG4Z/"
)

func TestMain(m *testing.M) {
	if os.Geteuid() != 0 || isInNamespaces() {
		os.Exit(m.Run())
	}
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Stdout, command.Stderr, command.Env = os.Stdout, os.Stderr, append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS,
	}
	if err := command.Start(); err != nil {
		fmt.Fprintln(os.Stderr, "create namespaces:", err)
		os.Exit(m.Run()) // Each test then reports the unmet requirement.
	}
	if command.Wait() != nil {
		os.Exit(1)
	}
}

const namespaceVariable = "SSH_CONFORMANCE_NAMESPACES"

func isInNamespaces() bool { return os.Getenv(namespaceVariable) != "" && os.Getpid() == 1 }

func requireServers(t *testing.T) {
	t.Helper()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "/usr/sbin/sshd")
	testenv.Require(t, isInNamespaces(), "the test needs network, mount and PID namespaces")
	if err := startServers(); err != nil {
		t.Fatal(err)
	}
	testenv.WaitUntil(t, "all servers listen", func() bool {
		sockets, _ := os.ReadFile("/proc/net/tcp")
		return bytes.Count(sockets, []byte(":0016 00000000:0000 0A")) >= 2*len(serverPairs)
	})
}

var startServers = sync.OnceValue(func() error {
	loopback, err := netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	if err := cmp.Or(netlink.LinkSetUp(loopback), createPrivateFiles()); err != nil {
		return err
	}
	stockServers.settings["authorized_keys.root"] = formatAuthorizedKeys()
	versions, err := exec.Command("ssh", "-V").CombinedOutput()
	software, _, _ := bytes.Cut(versions, []byte(","))
	for _, pair := range serverPairs {
		pair.settings["version"] = "SSH-2.0-" + string(software) // Debian's revision changes with each update.
		err = errors.Join(err, pair.startPair())
	}
	return err
})

func getHostKey(index int) xssh.Signer {
	signer, err := xssh.NewSignerFromSigner(sshtest.GetIdentity().HostKeys[index])
	if err != nil {
		panic(err)
	}
	return signer
}

func getUserKey() xssh.Signer { return getHostKey(2) }

// createPrivateFiles hides the host's accounts, home directory and logs.
func createPrivateFiles() error {
	for _, directory := range []string{"/run", "/root", "/var/log", "/etc/pam.d", "/etc/profile.d"} {
		if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "mode=755"); err != nil {
			return fmt.Errorf("mount %s: %w", directory, err)
		}
	}
	files := map[string]string{
		"/run/passwd":                "root:x:0:0::/root:/bin/bash\nsshd:x:100:65534::/run/sshd:/usr/sbin/nologin\n",
		"/run/shadow":                "root:" + passwordHash + ":20000::::::\n",
		"/etc/pam.d/sshd":            pamStack,
		"/root/.hushlogin":           "",
		"/root/.ssh/authorized_keys": formatAuthorizedKeys(),
	}
	for index, key := range sshtest.GetIdentity().HostKeys {
		block, err := xssh.MarshalPrivateKey(key, "")
		if err != nil {
			return err
		}
		files[fmt.Sprint("/run/key", index)] = string(pem.EncodeToMemory(block))
	}
	for path, contents := range files {
		if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(contents), 0o600)); err != nil {
			return err
		}
	}
	return errors.Join(os.Mkdir("/run/sshd", 0o755), syscall.Mount("proc", "/proc", "proc", 0, ""),
		syscall.Mount("/run/passwd", "/etc/passwd", "", syscall.MS_BIND, ""),
		syscall.Mount("/run/shadow", "/etc/shadow", "", syscall.MS_BIND, ""))
}

// startPair starts servers that end with the PID namespace.
func (p serverPair) startPair() error {
	configPath := "/run/sshd-" + p.sshdHost
	if err := os.WriteFile(configPath, []byte("ListenAddress "+p.sshdHost+"\n"+p.sshdOptions+debianOptions), 0o600); err != nil {
		return err
	}
	if output, err := exec.Command("/usr/sbin/sshd", "-f", configPath).CombinedOutput(); err != nil {
		return fmt.Errorf("sshd: %w: %s", err, output)
	}
	listener, err := net.Listen("tcp", p.adapterHost+":22")
	if err != nil {
		return err
	}
	go func() {
		for adapter := ssh.New(); ; {
			conn, err := listener.Accept()
			if err != nil {
				panic(err)
			}
			go relayConnection(adapter, conn, sshtest.NewHost(p.settings))
		}
	}()
	return nil
}

// relayConnection is a minimal proxy. It connects to sshd at the first input.
func relayConnection(adapter protocol.Adapter, conn net.Conn, host protocol.Host) {
	defer conn.Close()
	attacker, _, err := adapter.Accept(context.Background(), conn, host)
	if err != nil {
		return
	}
	input, err := attacker.Read()
	if err != nil {
		return
	}
	decoy, err := connectDecoy()
	if err != nil {
		panic(err)
	}
	defer decoy.Close()
	// Read must continue while the decoy is slow. The adapter bounds this queue.
	inputs := make(chan protocol.Message, 1<<14)
	defer close(inputs)
	go func() {
		for input := range inputs {
			_ = decoy.Write(input) // The other direction notices a failure.
			attacker.(protocol.FlowController).Consume(input)
		}
	}()
	go func() {
		defer attacker.Close()
		for {
			if output, err := decoy.Read(); err != nil || attacker.Write(output) != nil {
				return
			}
		}
	}()
	for ; err == nil; input, err = attacker.Read() {
		inputs <- input
	}
}

func connectDecoy() (protocol.Conn, error) {
	conn, err := net.Dial("tcp", stockServers.sshdHost+":22")
	if err != nil {
		return nil, err
	}
	return ssh.New().Connect(context.Background(), conn, protocol.Server{User: sshtest.User, Password: sshtest.Password})
}
