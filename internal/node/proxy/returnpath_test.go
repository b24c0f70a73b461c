package proxy

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestReturnPathIsCheckedUntilTheOutputIsAcknowledged(t *testing.T) {
	var state returnPathState
	for index, round := range []struct {
		writtenOffset uint64
		info          unix.TCPInfo
		isChecked     bool
	}{
		{5, unix.TCPInfo{}, true}, {5, unix.TCPInfo{Unacked: 1}, true}, {5, unix.TCPInfo{Notsent_bytes: 1}, true},
		{5, unix.TCPInfo{Probes: 1}, true}, {5, unix.TCPInfo{}, true}, {5, unix.TCPInfo{}, true}, {5, unix.TCPInfo{}, false},
		{6, unix.TCPInfo{}, true},
	} {
		if isChecked := state.needsCheck(round.writtenOffset); isChecked != round.isChecked {
			t.Fatalf("round %d needs a check: %t, expected %t", index, isChecked, round.isChecked)
		}
		state.addCheck(convertTCPInfo(&round.info))
	}
}
