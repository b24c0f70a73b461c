package e2e

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/containment/sinkhole"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/decoy/sandbox/image"
	"decoysplice/internal/protocol/event"
)

var recordsReference = flag.Bool("record-reference", false, "play the unrecorded field sessions on a Debian virtual machine, and save its replies")

const (
	referencePath = "testdata/reference_replies.jsonl"
	// referenceHostname has the form of the lab's names.
	referenceHostname = "web-ref-01"
	referenceAddress  = "203.0.113.2"
	referenceGateway  = "203.0.113.1"
	referencePassword = "reference-password"
	// referenceNetwork runs in a new namespace, whose only link is the guest's tap.
	referenceNetwork = "ip link set lo up && ip tuntap add tap0 mode tap && ip link set tap0 address 52:54:00:00:00:01 up && " +
		"ip address add " + referenceGateway + "/24 dev tap0 && ip route add local 192.0.2.0/24 dev lo && ip route add local 198.18.0.0/15 dev lo && " +
		"ip neighbour add " + referenceAddress + " lladdr 52:54:00:12:34:56 dev tap0"
)

// recordedSession is a line of referencePath.
type recordedSession struct {
	ID      string   `json:"id"`
	Replies []string `json:"replies"`
}

// referenceServer is a running Debian guest with systemd and sshd, and no part of the product.
type referenceServer struct {
	network *os.File
	qemu    *exec.Cmd
	monitor io.Writer
}

func startReferenceServer(t *testing.T, directory string, arguments ...string) (server referenceServer) {
	var err error
	server.network, err = namespace.Create()
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { server.network.Close() })
	server.qemu = exec.CommandContext(t.Context(), testenv.RequireProgram(t, "qemu-system-x86_64"), slices.Concat([]string{
		"-nodefaults", "-display", "none", "-monitor", "stdio", "-accel", "tcg", "-cpu", "qemu64,+ssse3,+sse4.1,+sse4.2,+pclmulqdq,+aes", "-smp", "4", "-m", "2G",
		"-kernel", "kernel", "-initrd", "initrd",
		"-append", "root=/dev/vda ro console=ttyS0 no_timer_check net.ifnames=0", "-drive", "if=virtio,format=raw,file=disk",
		"-netdev", "tap,id=link,ifname=tap0,script=no,downscript=no", "-device", "virtio-net-pci,netdev=link",
		"-global", "migration.store-global-state=off", // A copy runs although the original was stopped.
	}, arguments)...)
	server.qemu.Dir, server.qemu.Stderr = directory, t.Output()
	server.monitor, err = server.qemu.StdinPipe()
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, namespace.Run(server.network, func() error {
		if err := exec.Command("sh", "-c", referenceNetwork).Run(); err != nil {
			return err
		}
		internet, err := sinkhole.Listen(sinkhole.Options{Directory: filepath.Join(directory, "sinkhole"), ConnectionLimit: 8, Report: func(netip.Addr, event.Egress) {}})
		if err != nil {
			return err
		}
		t.Cleanup(internet.Close)
		return server.qemu.Start()
	}))
	t.Cleanup(func() { _ = server.qemu.Wait() }) // The end of the test's context kills it.
	return server
}

// saveReferenceServer boots the guest, and returns the directory of its disk and memory.
func saveReferenceServer(t *testing.T) (directory string) {
	const bootTimeout = 10 * time.Minute
	directory = t.TempDir()
	testenv.RequireNoError(t, os.CopyFS(directory, fieldDownloads))
	archivePath, err := image.Locate(t.Context(), "")
	testenv.RequireNoError(t, err)
	build := exec.Command("sh", "-c", string(readFile(t, "testdata/reference_disk.sh")), "sh", archivePath, referenceHostname, referenceAddress, referenceGateway, referencePassword)
	build.Dir, build.Stderr = directory, t.Output()
	testenv.RequireNoError(t, build.Run())
	server := startReferenceServer(t, directory, "-serial", "file:console")
	var console []byte
	for deadline := time.Now().Add(bootTimeout); !bytes.Contains(console, []byte("reference server is ready")); time.Sleep(time.Second) {
		console, _ = os.ReadFile(filepath.Join(directory, "console")) // QEMU creates it.
		if time.Now().After(deadline) {
			t.Fatalf("the guest is not ready after %s:\n%s", bootTimeout, console)
		}
	}
	fmt.Fprintln(server.monitor, "stop\nmigrate_set_parameter max-bandwidth 10G\nmigrate \"exec:cat >memory\"\nquit")
	testenv.RequireNoError(t, server.qemu.Wait())
	return directory
}

// recordReference plays each session that has no recording on a copy of the booted guest.
func recordReference(t *testing.T, sessions []fieldSession, recorded map[string][]string) {
	directory := saveReferenceServer(t)
	var mutex sync.Mutex
	t.Run("reference", func(t *testing.T) {
		for _, session := range listUnrecordedSessions(sessions, recorded) {
			t.Run(session.ID, func(t *testing.T) {
				t.Parallel()
				result := startReferenceServer(t, directory, "-serial", "null", "-snapshot", "-incoming", "exec:cat memory").playSession(t, session)
				for _, surprise := range result.Surprises {
					t.Log(surprise)
				}
				mutex.Lock()
				defer mutex.Unlock()
				recorded[session.ID] = result.Replies
			})
		}
	})
	var lines bytes.Buffer
	for _, id := range slices.Sorted(maps.Keys(recorded)) {
		testenv.RequireNoError(t, json.NewEncoder(&lines).Encode(recordedSession{ID: id, Replies: recorded[id]}))
	}
	testenv.RequireNoError(t, os.WriteFile(referencePath, lines.Bytes(), 0o644))
}

func listUnrecordedSessions(sessions []fieldSession, recorded map[string][]string) []fieldSession {
	return slices.DeleteFunc(slices.Clone(sessions), func(session fieldSession) bool { return len(recorded[session.ID]) > 0 })
}

// loadReferenceReplies returns the reference server's replies by session id.
func loadReferenceReplies(t *testing.T, sessions []fieldSession) map[string][]string {
	recorded := map[string][]string{}
	for _, session := range readJSONLines[recordedSession](t, referencePath) {
		recorded[session.ID] = session.Replies
	}
	if *recordsReference {
		recordReference(t, sessions, recorded)
	}
	if missing := listUnrecordedSessions(sessions, recorded); len(missing) > 0 {
		t.Fatalf("%s lacks %d sessions, such as %s: pass -record-reference", referencePath, len(missing), missing[0].ID)
	}
	return recorded
}

func (s referenceServer) playSession(t *testing.T, session fieldSession) fieldResult {
	session.Address, session.Source, session.Password = netip.MustParseAddr(referenceAddress), netip.MustParseAddr("198.18.0.1"), referencePassword
	switch {
	case session.User != "":
		script := fmt.Sprintf("useradd -m -s /bin/bash %[1]s; echo %[1]s:%s | chpasswd", session.User, referencePassword)
		s.playSession(t, fieldSession{Protocol: "ssh", Mode: "exec", Steps: []map[string]any{{"input": script}}})
	case session.Protocol == "postgres":
		session.User = "postgres"
	default:
		session.User = "root"
	}
	command := exec.Command("nsenter", append([]string{"--net=/proc/self/fd/3"}, fieldPlayer...)...)
	command.ExtraFiles = []*os.File{s.network}
	return runFieldPlayer(t, command, []fieldSession{session})[0]
}
