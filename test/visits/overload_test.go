package visits

import (
	"flag"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/lab"
)

var overloadClientCount = flag.Int("overload-clients", 4000, "the number of clients in BenchmarkShellDuringOverload")

// BenchmarkShellDuringOverload times the commands of an established shell while
// many clients log in at once and then run one command a second. Run it under
// taskset with -benchtime=300x.
func BenchmarkShellDuringOverload(b *testing.B) {
	v := startCluster(b, lab.Options{CheapCounts: map[string]int{"ssh": 6}}).newVisitor(b, "ssh")
	shell := v.openClient()
	shell.expectLine("echo up", "up")
	var sockets []net.Conn
	var clients sync.WaitGroup
	refusals := make(chan error, *overloadClientCount)
	for index := range *overloadClientCount {
		socket := v.withSource(1 + index).dial(1)[0]
		sockets = append(sockets, socket)
		clients.Go(func() {
			if err := v.runCommandLoop(socket); err != nil {
				refusals <- err
			}
		})
	}
	var latencies []float64
	for b.Loop() {
		startTime := time.Now()
		shell.expectLine("echo up", "up")
		latencies = append(latencies, time.Since(startTime).Seconds()*1000)
		time.Sleep(100*time.Millisecond - time.Since(startTime))
	}
	b.ReportMetric(float64(len(refusals)), "refusals")
	slices.Sort(latencies)
	for unit, percentile := range map[string]int{"p50-ms": 50, "p95-ms": 95, "max-ms": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100], unit)
	}
	for _, socket := range sockets {
		socket.Close()
	}
	clients.Wait()
}

// runCommandLoop returns the error of the login, or nil once socket is closed.
func (v visitor) runCommandLoop(socket net.Conn) error {
	settings := &ssh.ClientConfig{User: v.User, Auth: []ssh.AuthMethod{ssh.Password(v.Password)}, HostKeyCallback: ssh.InsecureIgnoreHostKey()}
	conn, channels, requests, err := ssh.NewClientConn(socket, v.Address.String(), settings)
	if err != nil {
		return err
	}
	client := ssh.NewClient(conn, channels, requests)
	for session, err := client.NewSession(); err == nil; session, err = client.NewSession() {
		_ = session.Run("uname -a") // NewSession reports the end of the connection.
		time.Sleep(time.Second)
	}
	return nil
}
