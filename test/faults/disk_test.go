package faults_test

import (
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

const fullDiskSuffix = ".full"

// buildWithFillableDisks returns a build whose capture node has space only for
// the interactive lane after setDisksFull. A few uploads reach its backlog limit.
func buildWithFillableDisks(t *testing.T) string {
	const anchor = "var status unix.Statfs_t"
	return labtest.Build(t, labtest.Replacement{
		File: "internal/capture/store/volume.go", Old: anchor,
		New: `if unix.Access(v.path+"` + fullDiskSuffix + `", 0) == nil { return 3 << 20, 200 << 20, nil }; ` + anchor,
	}, labtest.Replacement{File: "internal/capture/writer/stream.go", Old: ">= softBacklogLimit", New: ">= softBacklogLimit>>10"})
}

func (c *cluster) setDisksFull(isFull bool) {
	for _, node := range c.deployment.Captures {
		if path := node.Directory + fullDiskSuffix; isFull {
			testenv.RequireNoError(c.t, os.WriteFile(path, nil, 0o644))
		} else {
			testenv.RequireNoError(c.t, os.Remove(path))
		}
	}
}

func TestUploadersThatLeaveFreeTheirSlotsWhileDisksAreFull(t *testing.T) {
	t.Parallel()
	const sessionCount = 12
	c := startCluster(t, "smtp", lab.Options{ProxyCount: 1, Binary: buildWithFillableDisks(t)})
	var clients []*client
	for range sessionCount {
		clients = append(clients, c.startSession(sender, trigger, recipient, startOfMail))
	}
	lines := []byte(strings.Repeat(strings.Repeat("x", 62)+"\r\n", 4096))
	c.setDisksFull(true)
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

	c.setDisksFull(false)
	if reply, err := remaining.readLine(replyTimeout); !strings.HasPrefix(reply, "250 ") || <-sent != nil {
		t.Fatalf("the reply to the body is %q with the error %v, expected the code 250", reply, err)
	}
	remaining.answered = append(remaining.answered, body)
	c.checkHistories(append(clients, c.startSession(sender, trigger, recipient))...)
}
