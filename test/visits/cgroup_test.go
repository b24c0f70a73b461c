package visits

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/sandbox/cgroup"
	"decoysplice/internal/lab"
)

// listSlotCgroups returns the directories of the cgroups of a host's sandboxes.
func (c *cluster) listSlotCgroups(t *testing.T, hostName string) (directories []string) {
	status, err := c.Status()
	testenv.RequireNoError(t, err)
	hostPID := status.Nodes[slices.IndexFunc(status.Nodes, func(node lab.Node) bool { return node.Name == hostName })].PID
	processes, err := procfs.AllProcs()
	testenv.RequireNoError(t, err)
	for _, process := range processes {
		if stat, err := process.Stat(); err != nil || stat.PPID != hostPID {
			continue
		}
		memberships, _ := process.Cgroups() // It may have exited.
		for _, membership := range memberships {
			if strings.Contains(membership.Path, cgroup.NamePrefix) {
				directories = append(directories, filepath.Join("/sys/fs/cgroup", strings.Join(membership.Controllers, ","), membership.Path))
			}
		}
	}
	if !slices.ContainsFunc(directories, isPresent) {
		t.Fatalf("the slots of %s have the cgroups %q, expected some that exist", hostName, directories)
	}
	return directories
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func TestNoCgroupOutlivesItsSlot(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	const hostName = "full-host-1"
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.expectOnce("echo kept >/tmp/f; "+trigger, triggerReply)
	testenv.WaitUntil(t, "the slot has a recovery record", func() bool {
		records, _ := filepath.Glob(filepath.Join(c.Directory, "data", hostName, "slots/*.resident"))
		return len(records) > 0
	})
	directories := c.listSlotCgroups(t, hostName)
	testenv.RequireNoError(t, c.Restart(hostName))
	testenv.WaitUntil(t, "the host serves the visit", func() bool { return v.runOnce("cat /tmp/f") == "kept" })
	testenv.WaitUntil(t, "the cgroups of the crashed host are removed", func() bool { return !slices.ContainsFunc(directories, isPresent) })

	// The visit's sandbox outlives this crash too, until the end of the lab.
	directories = c.listSlotCgroups(t, hostName)
	testenv.RequireNoError(t, c.Kill(hostName))
	testenv.RequireNoError(t, c.Down())
	if index := slices.IndexFunc(directories, isPresent); index >= 0 {
		t.Errorf("the cgroup %s has outlived its lab", directories[index])
	}
}
