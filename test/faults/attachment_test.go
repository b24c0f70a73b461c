package faults_test

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// uploadFailpoints let a slot read the inputs of a checkpoint before its commit begins, and the adapter
// reuse recycled buffers before the next one. The owner exits at the worst moment: when its standby has
// confirmed a commit in which an attachment id has other bytes, and the slot does not have those.
// Without such a commit, it exits near the end of an upload. The last one limits the rate of each connection to a standby.
var uploadFailpoints = []labtest.Replacement{
	{File: "internal/node/proxy/commit.go", Old: "r.listCommittedLegsLocked(next)", New: `failpoint.Reach("after-checkpoint", r.server.node.Name)
		r.listCommittedLegsLocked(next)
		defer func() {
			if len(next.recyclable) > 0 && failpoint.IsSet("after-checkpoint", r.server.node.Name) {
				k.earliestTime = time.Now().Add(100 * time.Millisecond)
			}
		}()`},
	{File: "internal/node/proxy/commit.go", Old: "r.releaseInputsLocked(confirmed.legs)", New: `if k.encoder.hasStaleID || k.encoder.lastID > 450 && r.owner.epoch == 0 {
			failpoint.Trace("exit", "", r, "stale")
		}
		r.releaseInputsLocked(confirmed.legs)`},
	{File: "internal/node/proxy/checkpoint.go", Old: "type checkpointEncoder struct {", New: "type checkpointEncoder struct {\nprefixes sync.Map\nhasStaleID bool"},
	{File: "internal/node/proxy/checkpoint.go", Old: "if e.ids == nil {", New: `if prefix, _ := e.prefixes.LoadOrStore(id, string(data[:64])); prefix != string(data[:64]) {
			e.hasStaleID = true
		}
		if e.ids == nil {`},
	{File: "internal/node/proxy/standby/frame.go", Old: "c.readBuffer = slices.Grow(c.readBuffer[:0], size)[:size]", New: `for range size >> 16 {
			failpoint.Reach("each-64-kib")
		}
		c.readBuffer = slices.Grow(c.readBuffer[:0], size)[:size]`},
}

func TestTakeoverWritesNoStaleBytesIntoAnUpload(t *testing.T) {
	t.Parallel()
	const uploaderCount, uploadSize = 3, 16 << 20
	failpoints := labtest.BuildWithFailpoints(t, uploadFailpoints...)
	c := startCluster(t, "ssh", lab.Options{Binary: failpoints.Binary, Sessions: synchronousStandby})
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	uploaders := make([]*uploader, uploaderCount)
	for index := range uploaders {
		_, shell := c.connectShell()
		_, err := runCommand(shell, "echo trigger")
		testenv.RequireNoError(t, err)
		uploaders[index] = newUploader(t, shell, 32<<10, true)
	}
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	c.waitForCheckpoints(uploaderCount)
	failpoints.SetText("after-checkpoint=proxy-1", "20ms")
	failpoints.SetText("exit", "stale")
	runConcurrently(t, uploaderCount, func(index int) error { return uploaders[index].appendRandomBytes(uploadSize) })
	c.waitForExit("proxy-1")
	requireUploads(t, uploaders)
}
