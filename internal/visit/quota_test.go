package visit

import (
	"bytes"
	"errors"
	"net/netip"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
)

func TestArchivesObeyTheBoundsOfStorage(t *testing.T) {
	runOnCluster(t, Owners{Agents: []string{"single"}}, func(t *testing.T, c *modelCluster) {
		const kib, mib = 1 << 10, 1 << 20
		c.owners["single"].SetLimits(config.VisitStorage{VisitMiB: 8, SourceMiB: 12, NodeMiB: 32})
		for _, step := range []struct {
			name, protocolName string
			source             byte
			size               int
			expected           error
		}{
			{"beyond the visit's bound", "ssh", 1, 9 * mib, ErrFull},
			{"within all bounds", "ssh", 1, 7 * mib, nil},
			{"a replacement", "ssh", 1, 7 * mib, nil},
			{"beyond the source's bound", "modbus", 1, 6 * mib, ErrFull},
			{"a second source", "ssh", 2, 7900 * kib, nil},
			{"a third source", "ssh", 3, 7900 * kib, nil},
			{"beyond three quarters of the owner", "ssh", 4, 2 * mib, ErrFull},
			{"a small one", "ssh", 4, 900 * kib, nil},
			{"a small one in the reserve", "ssh", 5, 900 * kib, nil},
		} {
			binding := newBinding(0)
			binding.Protocol, binding.Source = step.protocolName, netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, step.source}), 1)
			m, _ := c.enterVisit(t, binding)
			m.SetDirtySlot(testSlot, 0)
			basis, err := m.ReadCommittedState(t.Context())
			testenv.RequireNoError(t, err)
			if err := m.SaveArchive(t.Context(), basis, basis.GetChangeSequence(basis.Slot), bytes.NewReader(make([]byte, step.size)), false); !errors.Is(err, step.expected) {
				t.Errorf("%s: the error is %v, expected %v", step.name, err, step.expected)
			}
			leaveVisit(m)
			time.Sleep(time.Second)
		}
	})
}
