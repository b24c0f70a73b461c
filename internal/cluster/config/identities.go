package config

import (
	"context"
	"log/slog"
	"runtime"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol/generic"
)

// ListKeyedServices returns the services whose RSA keys are prepared in advance.
func (d *Deployment) ListKeyedServices(findPersona func(name string) *persona.Persona) []persona.Service {
	const addressLimit = 4096 // per range, since an IPv6 range cannot be enumerated
	var services []persona.Service
	for _, service := range d.Services {
		address := service.Addresses.First
		for count := 0; count < addressLimit && service.Addresses.Contains(address); count++ {
			for _, protocolName := range service.Ports {
				if protocolName == generic.RawName {
					continue
				}
				services = append(services, persona.Service{Persona: findPersona(service.Persona), Address: address, Protocol: protocolName})
			}
			address = address.Next()
		}
	}
	return services
}

// ComputeHostKeys stores the keys of ListKeyedServices in IdentityDirectory, using
// all cores. Proxies that get a copy of the directory compute none.
func (d *Deployment) ComputeHostKeys(ctx context.Context) error {
	identities, err := persona.OpenIdentities(d.IdentityDirectory)
	if err != nil {
		return err
	}
	// Keys depend on the address alone, and the personas may not have been learned yet.
	services := d.ListKeyedServices(func(string) *persona.Persona { return &persona.Persona{} })
	slog.Info("computing missing RSA keys", "service_count", len(services), "directory", d.IdentityDirectory)
	return identities.Warm(ctx, services, runtime.GOMAXPROCS(0))
}
