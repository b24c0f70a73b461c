package cli

import "testing"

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
