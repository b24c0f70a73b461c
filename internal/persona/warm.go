package persona

import (
	"context"
	"math/rand/v2"
	"net/netip"

	"golang.org/x/sync/errgroup"
)

// Service is a public address and a protocol that it serves.
type Service struct {
	Persona  *Persona
	Address  netip.Addr
	Protocol string
}

// Warm stores the RSA keys that services need in the identity directory, on
// coreCount cores, so that no session waits for their computation. The order is
// random, so concurrent calls and proxies that share a directory divide the work.
func (i *Identities) Warm(ctx context.Context, services []Service, coreCount int) error {
	var workers errgroup.Group
	workers.SetLimit(coreCount)
	for _, index := range rand.Perm(len(services)) {
		workers.Go(func() error { return i.warmService(ctx, services[index]) })
	}
	return workers.Wait()
}

func (i *Identities) warmService(ctx context.Context, service Service) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	identity, err := i.Get(service.Persona, service.Address)
	switch {
	case err != nil:
	case service.Protocol == "ssh":
		identity.HostKeys[0].Public()
	default:
		_, err = identity.GetCertificate(nil)
	}
	return err
}
