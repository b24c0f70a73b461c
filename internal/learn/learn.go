// Package learn records a persona from a full machine, and checks the cheap
// decoys that it generates against that machine.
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

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/emulators"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/verify"
)

// Opener starts a session in an unused slot of the full machine.
type Opener = func(protocol.Binding) (protocol.Conn, error)

const minimumRoundCount = 3

// Options holds what cannot be learned.
type Options struct {
	Name     string
	Accounts []persona.Account
	// Protocols lists the protocols to probe. Those without an emulator are skipped.
	Protocols []string
	// TimingRoundCount is how often each shell command is timed, at least 3.
	// TimingInterval is the idle time between two commands.
	TimingRoundCount int
	TimingInterval   time.Duration
	// Handshake holds SSH latencies by persona.Phase. They replace the defaults,
	// which reject a password at once.
	Handshake map[string]persona.Samples
	// Report, if not nil, is called for each learned protocol.
	Report func(ServiceReport)
	// ReportStep, if not nil, is called concurrently with the description of each step that starts.
	ReportStep func(string)
	// ReplyTimeout is the longest silence of the machine within a reply.
	ReplyTimeout time.Duration
	// Real and CacheDirectory are passed to machine.New by LearnLocal.
	Real           bool
	CacheDirectory string
}

// Learn probes the full machine behind open.
func Learn(ctx context.Context, open Opener, options Options) (*persona.Persona, error) {
	services, err := learnServices(ctx, open, options)
	if err != nil {
		return nil, err
	}
	learned := &persona.Persona{
		Version: persona.Version, Name: options.Name, Accounts: options.Accounts,
		Services: map[string]map[string]string{}, Latencies: map[string]map[string]persona.Samples{},
	}
	for _, s := range services {
		// The shell is timed last, when no other probe loads the machine.
		if s.Protocol == "ssh" {
			if err := s.measureShell(ctx); err != nil {
				return nil, fmt.Errorf("time the shell: %w", err)
			}
			maps.Copy(s.latencies, defaultHandshake)
			maps.Copy(s.latencies, options.Handshake)
			learned.Hostname, learned.BootTime = s.hostname, s.bootTime
		}
		maps.Copy(s.latencies, defaultSQLHandshakes[s.Protocol])
		if learned.Services[s.Protocol], learned.Latencies[s.Protocol] = s.values, s.latencies; options.Report != nil {
			options.Report(s.ServiceReport)
		}
	}
	return learned, nil
}

func learnServices(ctx context.Context, open Opener, options Options) ([]*service, error) {
	catalog, err := verify.LoadCatalog()
	if err != nil {
		return nil, err
	}
	var services []*service
	codecs := adapters.New(nil)
	group, ctx := errgroup.WithContext(ctx)
	for _, name := range options.Protocols {
		emulator, ok := emulators.Find(name)
		if !ok {
			continue
		}
		s := &service{
			ServiceReport: ServiceReport{Protocol: name}, options: options, openFull: watchReplies(open, cmp.Or(options.ReplyTimeout, DefaultReplyTimeout)), emulator: emulator, latencies: latencyTable{},
			newVerifier: func() *verify.Verifier { return catalog.NewVerifier(name, codecs[name]) },
		}
		services = append(services, s)
		learnService := s.learnByReplay
		if name == "ssh" {
			learnService = s.learnShell
		}
		group.Go(func() error {
			s.reportStep("recording the machine's replies")
			if err := learnService(ctx); err != nil {
				return fmt.Errorf("learn %s: %w", name, err)
			}
			return nil
		})
	}
	return services, group.Wait()
}

// completeBinding fills the zero fields of a probe's binding.
func (s *service) completeBinding(binding protocol.Binding) protocol.Binding {
	binding.Protocol, binding.Persona = s.Protocol, s.options.Name
	binding.Seed = cmp.Or(binding.Seed, rand.Uint64())
	binding.SessionID = cmp.Or(binding.SessionID, fmt.Sprintf("learn-%016x", rand.Uint64()))
	binding.Source = cmp.Or(binding.Source, netip.MustParseAddrPort("198.51.100.7:40123"))
	binding.Target = cmp.Or(binding.Target, netip.MustParseAddrPort("203.0.113.9:22"))
	binding.Hostname = cmp.Or(binding.Hostname, decoy.ProbeHostname)
	binding.StartTime = cmp.Or(binding.StartTime, time.Now())
	binding.BootTime = cmp.Or(binding.BootTime, binding.StartTime.Add(-30*24*time.Hour).Truncate(time.Second))
	index := slices.IndexFunc(s.options.Accounts, func(account persona.Account) bool { return account.Protocol == s.Protocol })
	if binding.Login.User == "" && index >= 0 {
		binding.Login.User = s.options.Accounts[index].User
	}
	return binding
}

// EnableVariety gives learned variety and the shipped roles, unless its shell is on a machine that cannot show them.
func EnableVariety(learned *persona.Persona) {
	if profile.AllowsVariety(learned.Services["ssh"]) {
		learned.Variety, learned.Roles = true, persona.ListShippedRoles()
	}
}
