package sandbox

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"

	"decoysplice/internal/base/fairshare"
)

func TestSourceGetsHalfOfTheFreeChannels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, source := channelBudget{freeCount: 64, usage: fairshare.Usage{}}, netip.MustParseAddr("192.0.2.1")
		expectReservedCount := func(ctx context.Context, expected int) {
			t.Helper()
			source = source.Next()
			for range 100 {
				budget.reserveChannel(ctx, source)
			}
			if budget.usage[source] != expected {
				t.Errorf("%s has %d channels, expected %d", source, budget.usage[source], expected)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		expectReservedCount(ctx, 32)
		expectReservedCount(t.Context(), 16)
		cancel()
		synctest.Wait()
		expectReservedCount(t.Context(), 24)
	})
}
