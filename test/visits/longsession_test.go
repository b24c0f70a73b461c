package visits

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
)

// uploadRandomFile stores size bytes at path, and returns their digest.
func (m *multiplexer) uploadRandomFile(path string, size int64) string {
	session, err := m.client.NewSession()
	testenv.RequireNoError(m.t, err)
	digest := sha256.New()
	session.Stdin = io.TeeReader(io.LimitReader(rand.NewChaCha8([32]byte{}), size), digest)
	testenv.RequireNoError(m.t, session.Run("cat > "+path))
	return fmt.Sprintf("%x", digest.Sum(nil))
}

// longSessions each write on an emulator, and return a command that reads the result and its reply.
var longSessions = map[string]func(m *multiplexer) (read, expected string){
	"2,000 commands": func(m *multiplexer) (read, expected string) {
		terminal := m.openChannel("")
		for index := range 2000 {
			terminal.exchangeText(fmt.Sprintf("echo %d > /tmp/f%[1]d\r", index), "~# ")
		}
		return "cat /tmp/f* | sort -u | wc -l", "2000"
	},
	"50 MB": func(m *multiplexer) (read, expected string) {
		return "sha256sum < /tmp/f", m.uploadRandomFile("/tmp/f", 50_000_000) + "  -"
	},
}

func TestLongSessionsAreHandedOffWithTheirWrites(t *testing.T) {
	t.Parallel()
	checks := map[string]func(visitor){}
	for name, write := range longSessions {
		for _, isReturning := range []bool{false, true} {
			checks[fmt.Sprint(name, ", returning ", isReturning)] = func(v visitor) {
				connection, startTime := v.openMultiplexer(), time.Now()
				read, expected := write(connection)
				v.t.Logf("the writes took %v", time.Since(startTime))
				if isReturning {
					connection.socket.Close()
					connection = v.openMultiplexer()
				}
				startTime = time.Now()
				expectEqual(v.t, connection.runCommand(trigger), triggerReply)
				v.t.Logf("the trigger took %v", time.Since(startTime))
				expectEqual(v.t, connection.runCommand(read), expected)
			}
		}
	}
	runChecks(t, lab.Options{}, map[string]map[string]func(visitor){"ssh": checks})
}

func TestNextLoginsFindWhatAnEmulatorHasLeft(t *testing.T) {
	t.Parallel()
	v := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	uploader := v.withSource(1)
	connection := uploader.openMultiplexer()
	connection.uploadRandomFile("/tmp/f", 60_000_000)
	connection.runCommand("echo last > /tmp/g")
	connection.socket.Close()
	v.expectOnce("sleep 600 > /dev/null 2>&1 & echo $! > /tmp/pid", "")
	v.waitForCloses()

	v.expectOnce("kill -0 $(cat /tmp/pid); echo $?; pgrep -c sleep", "0\n1")
	uploader.openMultiplexer() // The next login hands it off while its slot still has to apply the log.
	expectEqual(t, uploader.openMultiplexer().runCommand("cat /tmp/g; wc -c < /tmp/f"), "last\n60000000")
}

func TestWritersTakeNoSlotFromEscalations(t *testing.T) {
	t.Parallel()
	v := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	const groupCount, groupSize = 16, 50
	startTime := time.Now()
	expectInParallel(t, groupCount, strings.Repeat("x", groupSize)+triggerReply, func(groupIndex int) (replies string) {
		for index := range groupSize {
			connection := v.withSource(groupCount + groupIndex*groupSize + index).openMultiplexer()
			replies += connection.runCommand("echo x > /tmp/f; cat /tmp/f")
			connection.socket.Close()
		}
		return replies + v.withSource(groupIndex).runOnce(trigger)
	})
	t.Logf("%d writers took %v", groupCount*groupSize, time.Since(startTime))
	v.withSource(groupCount).expectOnce("cat /tmp/f", "x")
	if count := v.countCommits("handoff"); count != groupCount {
		t.Errorf("%d sessions were handed off, expected %d", count, groupCount)
	}
	v.waitForGauge("agent-1", "slots_idle", groupCount)
}

func TestUploadBeyondTheQuotaNeedsASlot(t *testing.T) {
	t.Parallel()
	const size = 24 << 20
	v := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	replaceInFile(t, filepath.Join(v.Directory, config.FileName), "\nreturn_ttl:", "\nvisit_storage: {visit_mib: 8, source_mib: 8}\nreturn_ttl:")
	v.RunCLI(t, "config", "apply")
	v.drainFullMachine()
	v.expectOnce("echo kept > /tmp/kept", "")
	expectContains(t, runCommand(v.newSSHCommand("ssh", "target", "cat > /tmp/f"), strings.Repeat("x", size)), "No space left on device")
	storedSize := v.runOnce("wc -c < /tmp/f")
	v.expectOnce("cat /tmp/kept", "kept")
	checkConcurrentUploadsShareABound(v.withSource(2), v.newVisitor(t, "ssh").withSource(2), v.newVisitor(t, "ssh").withSource(2))

	v.RunCLI(t, "drain", "full-1", "--undo")
	v.waitForFreeSlot()
	v.expectOnce(trigger+"; cat /tmp/kept; wc -c < /tmp/f", triggerReply+"\nkept\n"+storedSize)
	other := v.withSource(1)
	digest := other.openMultiplexer().uploadRandomFile("/tmp/f", size)
	other.expectOnce("sha256sum < /tmp/f", digest+"  -")
}

// Each emulator has its quota before any upload, and each upload alone fits in the source's 8 MiB.
func checkConcurrentUploadsShareABound(visitors ...visitor) {
	const size, sourceLimit, tolerance = 7 << 20, 8 << 20, 3 << 20
	var multiplexers []*multiplexer
	for _, v := range visitors {
		multiplexers = append(multiplexers, v.openMultiplexer())
		multiplexers[len(multiplexers)-1].runCommand("pwd")
	}
	var storedSize atomic.Int64
	runInParallel(len(visitors), func(index int) string {
		if session, err := multiplexers[index].client.NewSession(); err == nil {
			session.Stdin = strings.NewReader(strings.Repeat("x", size))
			_ = session.Run("cat > /tmp/f") // It fails at the bound.
		}
		fileSize, _ := strconv.ParseInt(visitors[index].runOnce("wc -c < /tmp/f"), 10, 64)
		storedSize.Add(fileSize)
		return ""
	})
	if stored := storedSize.Load(); stored < sourceLimit/2 || stored > int64(sourceLimit+len(visitors)*tolerance) {
		visitors[0].t.Errorf("the source has stored %d bytes, expected about %d", stored, sourceLimit)
	}
}
