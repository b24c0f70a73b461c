package persona

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"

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

// coldKeyLimit is the number of missing RSA keys that sessions can compute without
// exhausting a proxy's processors.
const coldKeyLimit = 128

// WarmAtStart starts Warm on half of the cores if more than coldKeyLimit keys are missing.
func (i *Identities) WarmAtStart(ctx context.Context, services []Service) {
	type key struct {
		address netip.Addr
		isSSH   bool
	}
	keys := map[key]bool{}
	for _, service := range services {
		keys[key{service.Address, service.Protocol == "ssh"}] = true
	}
	primes, _ := os.ReadDir(i.primeDirectory) // A missing directory has none.
	if len(keys)-len(primes)/2 <= coldKeyLimit {
		return
	}
	i.isCold.Store(true)
	go func() {
		defer i.isCold.Store(false)
		_ = i.Warm(ctx, services, (runtime.NumCPU()+1)/2) // The caller's own Warm reports the same error.
	}()
}

// IsCold reports whether WarmAtStart is still computing keys.
func (i *Identities) IsCold() bool { return i.isCold.Load() }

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
