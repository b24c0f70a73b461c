package faults_test

import (
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func TestUploadersThatLeaveFreeTheirSlotsWhileDisksAreFull(t *testing.T) {
	t.Parallel()
	const sessionCount = 12
	failpoints := labtest.BuildWithFailpoints(t)
	failpoints.Override("soft-backlog-limit", 32<<10) // A few uploads reach it.
	c := startWithFailpoints(t, failpoints, lab.Options{ProxyCount: 1})
	var clients []*client
	for range sessionCount {
		clients = append(clients, c.startSession(sender, trigger, recipient, startOfMail))
	}
	lines := []byte(strings.Repeat(strings.Repeat("x", 62)+"\r\n", 4096))
	failpoints.Set("nearly-full-disk") // Only the interactive lane has space.
	remaining, leaving := clients[0], clients[1:]
	runConcurrently(t, len(leaving), func(index int) (err error) {
		conn := leaving[index].Conn.(*net.TCPConn)
		for err == nil {
			if err = conn.SetWriteDeadline(time.Now().Add(time.Second)); err == nil {
				_, err = conn.Write(lines)
			}
		}
		if !os.IsTimeout(err) {
			return err
		}
		return errors.Join(conn.SetLinger(0), conn.Close())
	})
	body, sent := exchange{command: string(lines) + "."}, make(chan error, 1)
	go func() { sent <- remaining.sendCommand(body) }()
	c.waitForLeases(leaseCounts{full: 1})

	failpoints.Clear("nearly-full-disk")
	if reply, err := remaining.readLine(replyTimeout); !strings.HasPrefix(reply, "250 ") || <-sent != nil {
		t.Fatalf("the reply to the body is %q with the error %v, expected the code 250", reply, err)
	}
	remaining.answered = append(remaining.answered, body)
	c.checkHistories(append(clients, c.startSession(sender, trigger, recipient))...)
}
