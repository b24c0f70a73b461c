package controller

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
)

func TestKnownIssueOfAnErasedFounderWithItsFirstInventory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	eraseFounder := func() {
		c.stop[0]()
		testenv.RequireNoError(t, os.RemoveAll(c.deployment.Controllers[0].Directory))
	}
	c.storeChange(control.Change{Drain: map[string]bool{"cheap-1": true}})
	eraseFounder()
	c.startControllers(0) // It rejoins with a new member ID. Messages to the founder's ID can make a new cluster's etcd panic.
	eraseFounder()

	firstInventory := regexp.MustCompile(`(?m)^.*name: controller-[23].*\n`).ReplaceAll(c.deployment.Source, nil)
	founder := newCluster(t, c.deployment.Path, firstInventory)
	founder.startControllers(0)
	founder.storeChange(control.Change{Drain: map[string]bool{"full-1": true}})
	if drained, otherDrained := founder.waitForStatus(0).Settings.Drained, c.waitForStatus(1).Settings.Drained; !slices.Equal(drained, []string{"full-1"}) || !slices.Equal(otherDrained, []string{"cheap-1"}) {
		t.Errorf("controller-1 has the drains %q and controller-2 %q, expected the known issue's two clusters", drained, otherDrained)
	}
}
