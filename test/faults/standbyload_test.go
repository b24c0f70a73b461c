package faults_test

import (
	"os/exec"
	"strings"
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// The uploads' commits wait for several times the standby's timeout. Two sessions are idle meanwhile.
func TestUploadsToASlowStandbyLeaveEverySessionProtected(t *testing.T) {
	t.Parallel()
	const idleCount, uploadCount, uploadSize = 2, 4, 4 << 20
	failpoints := labtest.BuildWithFailpoints(t, uploadFailpoints...)
	c := startCluster(t, "ssh", lab.Options{Binary: failpoints.Binary})
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	uploaders := make([]*uploader, idleCount+uploadCount)
	for index := range uploaders {
		_, shell := c.connectShell()
		uploaders[index] = newUploader(t, shell, 32<<10, true)
	}
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	c.waitForCheckpoints(len(uploaders))
	failpoints.SetText("each-64-kib", "100ms")
	var uploads sync.WaitGroup
	for index, u := range uploaders[idleCount:] {
		uploads.Go(func() {
			if err := u.appendRandomBytes(uploadSize); err != nil {
				t.Errorf("upload %d: %v", index, err)
			}
		})
	}
	testenv.WaitUntil(t, "the standby has read for 3 s", func() bool { return c.countLogLines("proxy-2", "each-64-kib") >= 30 })
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	failpoints.Clear("each-64-kib")
	uploads.Wait()
	requireUploads(t, uploaders)
}

func TestHealthReportsSessionsWithoutAStandby(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	c.startSilentClients(1)
	testenv.RequireNoError(t, c.Pause("proxy-2"))
	testenv.WaitUntil(t, "health counts the sessions", func() bool {
		output, err := exec.Command(c.Binary, "health", "proxy-1", "--dir", c.Directory).CombinedOutput()
		return err != nil && strings.Contains(string(output), "2 sessions have no standby")
	})
	testenv.RequireNoError(t, c.Resume("proxy-2"))
	c.RunCLI(t, "health", "proxy-1", "--wait", "1m")
}

// A drain copies the transcript, which the standby otherwise lacks beyond its first MiB.
func TestSessionSurvivesAKillDuringTheCopyOfItsDrain(t *testing.T) {
	t.Parallel()
	failpoints := labtest.BuildWithFailpoints(t, uploadFailpoints...)
	c := startCluster(t, "ssh", lab.Options{Binary: failpoints.Binary})
	u := c.startLongTranscript()
	failpoints.SetText("each-64-kib", "100ms")
	c.RunCLI(t, "drain", "proxy-1")
	testenv.WaitUntil(t, "the standby has read for 1 s", func() bool { return c.countLogLines("proxy-2", "each-64-kib") >= 10 })
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	failpoints.Clear("each-64-kib")
	requireUploads(t, []*uploader{u})
}
