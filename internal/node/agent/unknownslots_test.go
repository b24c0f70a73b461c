package agent

import "testing"

func TestSlotsOfAFullHostAreUnknownUntilItListsThem(t *testing.T) {
	l := newReadyLeaseTable(1, nil)
	host := l.hosts[0]
	if !host.hasUnknownSlotsLocked() {
		t.Error("the slots are known before the host's list")
	}
	if l.adoptSlots(host, nil); host.hasUnknownSlotsLocked() {
		t.Error("the slots are unknown after the host's list")
	}
	if l.setReady(host, false); !host.hasUnknownSlotsLocked() {
		t.Error("the slots of a stopped host are known")
	}
}
