package checker_test

import (
	"os/exec"
	"regexp"
	"testing"
)

func TestCheckerAndProductShareNoDecisions(t *testing.T) {
	for importer, forbidden := range map[string]string{
		"decoysplice/cmd/decoysplice":        "bench/.*",
		"decoysplice/internal/bench/checker": "protocol/verify|cluster/rules|session|node/proxy",
	} {
		dependencies, err := exec.Command("go", "list", "-buildvcs=false", "-deps", importer).Output()
		if err != nil {
			t.Fatal(err)
		}
		if found := regexp.MustCompile("(?m)^decoysplice/internal/(" + forbidden + ")$").Find(dependencies); found != nil {
			t.Errorf("%s depends on %s", importer, found)
		}
	}
}
