package cli

import (
	"testing"

	"decoysplice/internal/cluster/pki"
)

func TestRevocationKeepsAMajorityOfControllers(t *testing.T) {
	for _, current := range []struct {
		available  []string
		totalCount int
		isRefused  bool
	}{{[]string{"a", "b", "c"}, 3, false}, {[]string{"b", "c"}, 3, false}, {[]string{"a", "b"}, 3, true}, {[]string{"a"}, 1, false}} {
		if err := checkRemainingControllers("a", current.available, current.totalCount); (err != nil) != current.isRefused {
			t.Errorf("%+v gives error %v", current, err)
		}
	}
}

func TestRevocationIsConfirmedByAMajorityOfTheOtherNodes(t *testing.T) {
	controller, up, down := nodeStatus{Role: pki.RoleController, State: "up"}, nodeStatus{Role: pki.RoleProxy, State: "up"}, nodeStatus{Role: pki.RoleAgent, State: "down"}
	if err := checkRevocationCopies([]nodeStatus{controller, up, up, down}); err != nil {
		t.Errorf("two of three nodes give the error %v", err)
	}
	if checkRevocationCopies([]nodeStatus{controller, up, down}) == nil {
		t.Error("one of two nodes confirms a revocation")
	}
}
