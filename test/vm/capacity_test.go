package vm

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

const standInCount, idleSessionCount, visitsPerMinute = 60, 100, 1000

// loadAttachment parses an attachment file in a copy of examples/attach that has the SSH key "key".
func loadAttachment(t testing.TB, directory, content string) lab.Attachment {
	testenv.RequireNoError(t, os.CopyFS(directory, os.DirFS("../../examples/attach")))
	testenv.RequireNoError(t, exec.Command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", filepath.Join(directory, "key")).Run())
	path := filepath.Join(directory, "attachment.yaml")
	testenv.RequireNoError(t, os.WriteFile(path, []byte("version: 1\nhosts:\n"+content), 0o644))
	attachment, err := lab.LoadAttachment(path)
	testenv.RequireNoError(t, err)
	return attachment
}

// BenchmarkWholeMachines stands an sshd in for each machine, and a delay for its reset.
func BenchmarkWholeMachines(b *testing.B) {
	var hosts string
	for index := range standInCount {
		hosts += fmt.Sprintf(`- {name: vm-%d, tier: full, command: [unshare, --mount, --uts, --pid, --fork, --kill-child, --mount-proc, sh, sshd.sh, "22"],
  reset_command: [sleep, "0.7"], services: {ssh: {port: 22, user: root, private_key_file: key}}}`+"\n", index)
	}
	measureCapacity(b, lab.Options{Attachment: loadAttachment(b, b.TempDir(), hosts)}, time.Second)
}

// BenchmarkSlots stands a full machine on this kernel in for each guest.
func BenchmarkSlots(b *testing.B) {
	measureCapacity(b, lab.Options{FullCount: standInCount}, 30*time.Second)
}

// measureCapacity starts visits open-loop for a minute, with the shipped rules and return_ttl.
func measureCapacity(b *testing.B, options lab.Options, visitDuration time.Duration) {
	testenv.RequireRoot(b)
	options.CheapCounts, options.ReturnTTL = map[string]int{"ssh": 6}, 10*time.Minute
	running := labtest.Start(b, options)
	service := running.FindService(b, "ssh")
	time.Sleep(10 * time.Second) // a lab serves before all its machines do
	for index := range idleSessionCount {
		client, err := logIn(running, service, visitsPerMinute+index)
		testenv.RequireNoError(b, err)
		defer client.Close()
		for _, command := range []string{"uname -a", "id", "cat /etc/passwd", "ls /", "nproc", "cat /etc/issue", "whoami", "hostname"} {
			runCommand(client, command)
		}
	}
	var mutex sync.Mutex
	var visits sync.WaitGroup
	var latencies []time.Duration
	for index := range visitsPerMinute {
		visits.Go(func() {
			time.Sleep(rand.N(time.Minute))
			latency, err := runVisit(running, service, index, visitDuration)
			if err != nil {
				b.Log(err)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, latency)
		})
	}
	visits.Wait()
	if len(latencies) == 0 {
		b.Fatal("no visit was handed off")
	}
	slices.Sort(latencies)
	b.ReportMetric(100*float64(len(latencies))/visitsPerMinute, "%handed-off")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "trigger-p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "trigger-p99-ms")
}

func runVisit(running *labtest.Lab, service lab.Service, index int, duration time.Duration) (triggerLatency time.Duration, _ error) {
	client, err := logIn(running, service, index)
	if err != nil {
		return 0, err
	}
	defer client.Close()
	runCommand(client, "uname -a")
	startTime := time.Now()
	if output := runCommand(client, trigger); output != triggerReply+"\n" {
		return 0, fmt.Errorf("visit %d got the reply %q", index, output)
	}
	defer time.Sleep(duration)
	return time.Since(startTime), nil
}

func logIn(running *labtest.Lab, service lab.Service, sourceIndex int) (*ssh.Client, error) {
	attacker, err := running.OpenNamespace(lab.AttackerNamespace)
	if err != nil {
		return nil, err
	}
	defer attacker.Close()
	var conn net.Conn
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(198, 19, byte(sourceIndex>>8), byte(sourceIndex))}}
	err = namespace.Run(attacker, func() (err error) {
		conn, err = dialer.Dial("tcp", netip.AddrPortFrom(service.Address, service.Port).String())
		return err
	})
	if err != nil {
		return nil, err
	}
	transport, channels, requests, err := ssh.NewClientConn(conn, "", &ssh.ClientConfig{
		User: service.User, Auth: []ssh.AuthMethod{ssh.Password(service.Password)}, HostKeyCallback: ssh.InsecureIgnoreHostKey(),
	})
	if err != nil {
		return nil, err
	}
	return ssh.NewClient(transport, channels, requests), nil
}

// runCommand returns the output, or else the error.
func runCommand(client *ssh.Client, command string) string {
	session, err := client.NewSession()
	if err != nil {
		return err.Error()
	}
	defer session.Close()
	output, _ := session.CombinedOutput(command) // the output shows a failure
	return string(output)
}
