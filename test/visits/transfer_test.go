package visits

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// measureOutput returns the size of the output of line in MiB, and its duration.
func (v visitor) measureOutput(line string) (int64, time.Duration) {
	command := v.newSSHCommand("ssh", "-caes128-gcm@openssh.com", "target", line)
	output, err := command.StdoutPipe()
	testenv.RequireNoError(v.t, err)
	startTime := time.Now()
	testenv.RequireNoError(v.t, command.Start())
	byteCount, err := io.Copy(io.Discard, output)
	testenv.RequireNoError(v.t, err)
	testenv.RequireNoError(v.t, command.Wait())
	return byteCount >> 20, time.Since(startTime)
}

func TestTransfers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{ProxyCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	t.Run("the sinkhole serves the operator's files", func(t *testing.T) {
		program := make([]byte, 3<<20)
		_, _ = rand.Read(program) // It never fails.
		testenv.RequireNoError(t, os.CopyFS(filepath.Join(c.Directory, "sinkhole"), fstest.MapFS{
			"files.example.test/setup.sh": {Data: []byte("wget -q http://192.0.2.80/bins/x86 && sha256sum x86\n")},
			"_/bins/x86":                  {Data: program},
		}))
		v := c.newVisitor(t, "ssh")
		v.expectOnce("curl -s http://files.example.test/setup.sh?id=7 | sh", fmt.Sprintf("%x  x86", sha256.Sum256(program)))
		v.expectOnce("curl -s -w '%{http_code} %{size_download}' http://other.example.test/setup.sh", "200 0")
	})
	t.Run("endless output is slowed across connections", func(t *testing.T) {
		v := c.newVisitor(t, "ssh").withSource(1)
		mibCount, duration := v.measureOutput("yes | head -c 512M")
		t.Logf("the allowance of %d MiB took %s", mibCount, duration)
		// The allowance has partly returned meanwhile.
		expectedCount := 16 + int64(duration.Seconds()/8)
		mibCount, duration = v.measureOutput(fmt.Sprintf("yes | head -c %dM", expectedCount))
		t.Logf("the next %d MiB took %s", mibCount, duration)
		if mibCount != expectedCount || duration < 3*time.Second {
			t.Errorf("expected %d MiB in at least 3s", expectedCount)
		}
	})
}
