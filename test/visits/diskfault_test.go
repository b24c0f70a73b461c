package visits

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// diskRoles has the roles that store data. The first node of each gets the first fault.
var diskRoles = map[string]int{"controller": 3, "switch": 1, "proxy": 2, "capture": 3, "agent": 3, "indexer": 1, "full-host": 2}

// numberWriter appends 1, 2, 3 and so on to a file of its visit, in one connection each.
type numberWriter struct {
	visitor
	// prefix precedes the first command.
	prefix         string
	confirmedCount atomic.Int64
	isStopped      atomic.Bool
}

// formatCommand has a comment that finds the command in the log. Every fourth is too large for the visit's record.
func (w *numberWriter) formatCommand(number int64) string {
	padding := strings.Repeat("x", int(number%4/3)*5000)
	return fmt.Sprintf("echo %s > /tmp/padding; echo %d >> /tmp/numbers; echo done # %s-%[2]d.", padding, number, w.source)
}

// run ends with isStopped, or at the first write that is not confirmed. ctx interrupts a write.
func (w *numberWriter) run(ctx context.Context) {
	for ; ctx.Err() == nil && !w.isStopped.Load(); w.prefix = "" {
		var output bytes.Buffer
		command := w.newSSHCommand("ssh", "target", w.prefix+w.formatCommand(w.confirmedCount.Load()+1))
		if command.Stdout = &output; command.Start() != nil {
			return
		}
		stop := context.AfterFunc(ctx, func() { _ = command.Process.Signal(os.Interrupt) }) // It may have exited.
		_ = command.Wait()                                                                  // The output decides.
		if stop(); !strings.HasSuffix(output.String(), "done\n") {
			return
		}
		w.confirmedCount.Add(1)
	}
}

// expectConfirmedNumbers accepts a refusal only for a visit that was busy in a slot, and so has ended with its host's memory.
func (w *numberWriter) expectConfirmedNumbers(events string, slotSessions []byte) {
	output := w.runOnce("cat /tmp/numbers")
	numbers := strings.Fields(output)
	isRefused := output == "exit status 255" || strings.Contains(output, "closed by")
	isExcused := isRefused && !w.isStopped.Load() && bytes.Contains(slotSessions, []byte(`"source":"`+w.source.String()+":"))
	w.t.Logf("%s has %d confirmed numbers, and isExcused is %t", w.source, w.confirmedCount.Load(), isExcused)
	for index := range w.confirmedCount.Load() {
		if !isExcused && (index >= int64(len(numbers)) || numbers[index] != fmt.Sprint(index+1)) {
			w.t.Errorf("%s has read %q, expected the %d confirmed numbers", w.source, numbers, w.confirmedCount.Load())
			break
		}
		if comment := fmt.Sprintf("# %s-%d.", w.source, index+1); !strings.Contains(events, comment) {
			w.t.Errorf("the log lacks the command with %q", comment)
		}
	}
}

func waitForMoreWrites(t *testing.T, writers []*numberWriter) {
	for _, w := range writers {
		expected := w.confirmedCount.Load() + 4
		testenv.WaitUntil(t, fmt.Sprintf("%s has %d confirmed writes", w.source, expected), func() bool { return w.confirmedCount.Load() >= expected })
	}
}

// waitForHealthFailures takes the names of nodes and of decoy hosts, on which their agents report.
func (c *cluster) waitForHealthFailures(t *testing.T, names ...string) {
	var output []byte
	defer func() {
		if len(names) > 0 {
			t.Logf("health lacks %q: %s", names, output)
		}
	}()
	testenv.WaitUntil(t, fmt.Sprint("health names ", names), func() bool {
		output, _ = exec.CommandContext(t.Context(), c.Binary, "health", "--dir", c.Directory).CombinedOutput()
		// A node can be ready again after a small write.
		names = slices.DeleteFunc(names, func(name string) bool {
			return strings.Contains(string(output), `node "`+name+`"`) || strings.Contains(string(output), "decoy host "+name)
		})
		return len(names) == 0
	})
}

func TestNoRoleConfirmsWhatAFailedDiskLacks(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*labtest.Disk){
		"full": (*labtest.Disk).Fill, "failing sync": (*labtest.Disk).FailDevice, "read-only": (*labtest.Disk).MakeReadOnly,
	} {
		t.Run(name, func(t *testing.T) { checkDiskFault(t, fault) })
	}
}

func checkDiskFault(t *testing.T, fault func(*labtest.Disk)) {
	t.Parallel()
	testenv.RequireRoot(t)
	options := lab.Options{
		Directory: t.TempDir(), Binary: labtest.Build(t), ProxyCount: 2, CaptureCount: 3, AgentCount: 3, IndexerCount: 1, FullCount: 2, CheapCounts: map[string]int{"ssh": 3},
	}
	labtest.IsolateMounts(t)
	disks, firstNames := map[string]*labtest.Disk{}, []string{}
	for role, count := range diskRoles {
		firstNames = append(firstNames, role+"-1")
		for index := range count {
			name := fmt.Sprint(role, "-", index+1)
			disks[name] = labtest.MountDisk(t, filepath.Join(options.Directory, "data", name))
		}
	}
	c := startCluster(t, options)
	v := c.newVisitor(t, "ssh")
	var writers []*numberWriter
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for index, prefix := range []string{"", "", trigger + "; ", "", trigger + "; ", trigger + "; "} {
		writers = append(writers, &numberWriter{visitor: v.withSource(index), prefix: prefix})
		w := writers[index]
		running.Go(func() { w.run(ctx) })
	}
	waitForMoreWrites(t, writers)

	t.Log("one failed disk in each role stops no visit")
	for _, name := range firstNames {
		fault(disks[name])
	}
	var version string
	testenv.WaitUntil(t, "a change is confirmed", func() bool {
		output, isAccepted := c.tryChange(t, func(f deploymentFiles) { f.ReturnTTL += time.Minute })
		version = regexp.MustCompile(`\d{10}`).FindString(output)
		return isAccepted && version != ""
	})
	c.waitForHealthFailures(t, firstNames...)
	waitForMoreWrites(t, writers)

	for _, w := range writers {
		w.isStopped.Store(true)
	}
	running.Wait()
	c.waitForArchives(t, "agent-1", "agent-2", "agent-3")

	t.Log("under half of the visits, all owners and hosts fail, and then all nodes lose power")
	for _, w := range writers[:len(writers)/2] {
		w.isStopped.Store(false)
		running.Go(func() { w.run(ctx) })
	}
	for _, name := range []string{"agent-2", "agent-3", "full-host-2"} {
		fault(disks[name])
	}
	c.waitForHealthFailures(t, "agent-2", "agent-3", "full-host-2")
	time.Sleep(time.Second) // The writers try the failed disks meanwhile.
	for _, disk := range disks {
		disk.FailDevice()
	}
	cancel()
	testenv.RequireNoError(t, c.Down())
	running.Wait()
	for _, disk := range disks {
		disk.Reboot()
		disk.Repair()
		records, _ := filepath.Glob(filepath.Join(disk.Path, "slots", "*.resident")) // The pattern is valid.
		for _, path := range records {
			testenv.RequireNoError(t, os.Remove(path)) // A reboot would change the boot id that they name.
		}
	}
	restarted, err := lab.Start(t.Context(), options)
	testenv.RequireNoError(t, err)
	c.Lab = labtest.Adopt(t, restarted, options.Binary)
	c.RunCLI(t, "health", "--wait", "1m")
	expectContains(t, string(c.RunCLI(t, "status")), version)
	events := string(c.RunCLI(t, "export", "cowrie"))
	slotSessions := c.RunCLI(t, "sessions", "list", "--json", "--tier", "full")
	for _, w := range writers {
		running.Go(func() { w.expectConfirmedNumbers(events, slotSessions) })
	}
	running.Wait()
}
