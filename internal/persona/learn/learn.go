// Package learn records a persona from a full machine.
package learn

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
)

// Opener starts a session in an unused slot of the full machine.
type Opener = func(protocol.Binding) (protocol.Conn, error)

// Options holds what cannot be learned.
type Options struct {
	Name     string
	Accounts []persona.Account
	// Protocols lists the protocols to probe. Those without an emulator are skipped.
	Protocols []string
	// Overrides replaces values of Persona.Services.
	Overrides map[string]map[string]string
	// Real and CacheDirectory are passed to machine.New by LearnLocal.
	Real           bool
	CacheDirectory string
}

// Learn probes the full machine behind open.
func Learn(ctx context.Context, open Opener, options Options) (*persona.Persona, error) {
	learned := &persona.Persona{
		Version:  persona.Version,
		Name:     options.Name,
		Accounts: options.Accounts,
		Services: map[string]map[string]string{},
	}
	for _, name := range options.Protocols {
		learnService, ok := serviceLearners[name]
		if !ok {
			continue
		}
		values, err := learnService(ctx, func(binding protocol.Binding) (protocol.Conn, error) {
			return open(completeBinding(binding, name, options))
		})
		if err != nil {
			return nil, fmt.Errorf("learn %s: %w", name, err)
		}
		learned.Services[name] = values
	}
	for name, overrides := range options.Overrides {
		if learned.Services[name] == nil {
			learned.Services[name] = map[string]string{}
		}
		maps.Copy(learned.Services[name], overrides)
	}
	return learned, nil
}

// completeBinding fills the zero fields of a probe's binding.
func completeBinding(binding protocol.Binding, protocolName string, options Options) protocol.Binding {
	binding.Protocol, binding.Persona = protocolName, options.Name
	binding.Seed = cmp.Or(binding.Seed, rand.Uint64())
	binding.SessionID = cmp.Or(binding.SessionID, fmt.Sprintf("learn-%016x", rand.Uint64()))
	binding.Source = cmp.Or(binding.Source, netip.MustParseAddrPort("198.51.100.7:40123"))
	binding.Target = cmp.Or(binding.Target, netip.MustParseAddrPort("203.0.113.9:22"))
	binding.Hostname = cmp.Or(binding.Hostname, "persona-probe")
	binding.StartTime = cmp.Or(binding.StartTime, time.Now())
	binding.BootTime = cmp.Or(binding.BootTime, binding.StartTime.Add(-30*24*time.Hour).Truncate(time.Second))
	index := slices.IndexFunc(options.Accounts, func(account persona.Account) bool { return account.Protocol == protocolName })
	if binding.Login.User == "" && index >= 0 {
		binding.Login.User = options.Accounts[index].User
	}
	return binding
}
