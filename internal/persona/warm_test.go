package persona

import (
	"context"
	"net/netip"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestOnlyManyMissingKeysMakeAProxyCold(t *testing.T) {
	identities, err := OpenIdentities(t.TempDir())
	testenv.RequireNoError(t, err)
	var services []Service
	for address := netip.MustParseAddr("2001:db8::1"); len(services) < 32*coldKeyLimit; address = address.Next() {
		services = append(services, Service{Persona: &Persona{}, Address: address, Protocol: "ssh"})
	}
	ctx, cancel := context.WithCancel(t.Context())
	for _, count := range []int{coldKeyLimit, len(services)} {
		if identities.WarmAtStart(ctx, services[:count]); identities.IsCold() != (count > coldKeyLimit) {
			t.Errorf("with %d missing keys, IsCold is %t", count, identities.IsCold())
		}
	}
	cancel()
	testenv.WaitUntil(t, "the computation ends", func() bool { return !identities.IsCold() })
}
