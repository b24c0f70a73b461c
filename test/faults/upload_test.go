package faults_test

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/pkg/sftp"
	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
	"decoysplice/internal/protocol/event"
)

// uploader appends random bytes to one file, on its own SFTP channel.
type uploader struct {
	shell   *ssh.Client
	file    *sftp.File
	content []byte
}

func newUploader(t *testing.T, shell *ssh.Client, packetSize int, isPipelined bool) *uploader {
	client, err := sftp.NewClient(shell, sftp.MaxPacketUnchecked(packetSize), sftp.UseConcurrentWrites(isPipelined))
	testenv.RequireNoError(t, err)
	file, err := client.Create(fmt.Sprint("/tmp/pipelined-", isPipelined))
	testenv.RequireNoError(t, err)
	return &uploader{shell: shell, file: file}
}

func (u *uploader) appendRandomBytes(size int) error {
	part := make([]byte, size)
	rand.Read(part)
	u.content = append(u.content, part...)
	_, err := u.file.Write(part)
	return err
}

// The sessions share one proxy, and so its pool of packet buffers.
func TestConcurrentUploadsSurviveHandoffAndFailover(t *testing.T) {
	t.Parallel()
	const partSize = 600_000
	c := startCluster(t, "ssh", lab.Options{ProxyCount: 1, Sessions: config.Sessions{FollowerDebt: time.Nanosecond}})
	var conns []net.Conn
	var uploaders []*uploader
	for _, packetSize := range []int{32 << 10, 32 << 10, 21_000, 255 << 10, 140_000, 5000} {
		conn, shell := c.connectShell()
		conns, uploaders = append(conns, conn), append(uploaders, newUploader(t, shell, packetSize, false), newUploader(t, shell, packetSize, true))
	}
	// uploadAround calls interrupt between two writes of each uploader, while the others are writing.
	uploadAround := func(interrupt func(index int) error) {
		runConcurrently(t, len(uploaders), func(index int) error {
			return errors.Join(uploaders[index].appendRandomBytes(partSize), interrupt(index), uploaders[index].appendRandomBytes(partSize))
		})
	}
	uploadAroundFailover := func() {
		host := c.findHost(c.findSession(conns[0]).getOwner().Decoy)
		uploadAround(func(index int) error {
			if index != 1 {
				return nil
			}
			return c.Kill(host.Name)
		})
	}

	// The delayed command blocks its leg, so the pipelined writes spill while they are unsent.
	runConcurrently(t, len(uploaders), func(index int) error {
		if isPipelined := index%2 == 1; isPipelined {
			return uploaders[index].appendRandomBytes(5 * partSize)
		}
		_, err := runCommand(uploaders[index].shell, "echo backpressure")
		return err
	})
	uploadAroundFailover()
	uploadAround(func(index int) error {
		_, err := runCommand(uploaders[index].shell, "echo trigger")
		return err
	})
	uploadAroundFailover()

	c.requireCommits(conns[0], event.CauseFailover, event.CauseHandoff, event.CauseFailover)
	requireUploads(t, uploaders)
}

func requireUploads(t *testing.T, uploaders []*uploader) {
	t.Helper()
	for index, u := range uploaders {
		expected := fmt.Sprintf("%x  %s", sha256.Sum256(u.content), u.file.Name())
		if output, err := runCommand(u.shell, "sha256sum "+u.file.Name()); output != expected {
			t.Errorf("uploader %d: sha256sum printed %q with the error %v, expected %q", index, output, err, expected)
		}
	}
}
