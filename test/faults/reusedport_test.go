package faults_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
)

// The surviving proxy has the earlier connection of the same ports in TIME_WAIT, which answers no segment with a reset.
func TestLostConnectionThatReusesItsPortsIsReset(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "ssh", lab.Options{})
	dialFromOnePort := func() (conn net.Conn) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{Port: 4000}, Timeout: time.Minute}
		testenv.WaitUntil(t, "the client's port is free", func() bool {
			return namespace.Run(c.attacker, func() (err error) {
				conn, err = dialer.Dial("tcp", netip.AddrPortFrom(c.service.Address, c.service.Port).String())
				return err
			}) == nil
		})
		t.Cleanup(func() { conn.Close() })
		testenv.RequireNoError(t, conn.SetDeadline(time.Now().Add(45*time.Second))) // TIME_WAIT lasts a minute.
		_, err := bufio.NewReader(conn).ReadString('\n')
		testenv.RequireNoError(t, err)
		return conn
	}
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	first := dialFromOnePort()
	_, writeErr := io.WriteString(first, "no version\r\n")
	_, readErr := io.ReadAll(first)
	testenv.RequireNoError(t, errors.Join(writeErr, readErr, first.Close()))
	c.RunCLI(t, "drain", "proxy-1", "--undo")
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	second := dialFromOnePort()
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	testenv.RequireNoError(t, c.Partition("proxy-1"))
	if _, err := io.ReadAll(second); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the connection got neither a reset nor a close")
	}
}
