package shell

import (
	"context"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/protocol"
)

// Learn records the values of Persona.Services["ssh"]. It runs the probes in two
// slots with different host names, and marks numbers that differ as gauges.
func Learn(ctx context.Context, open func(protocol.Binding) (protocol.Conn, error)) (map[string]string, error) {
	const firstHostname, secondHostname = "probe-first", "probe-second"
	first, second := map[string]string{}, map[string]string{}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	startSession := func(values map[string]string, hostname, user string, record func(*recorder)) {
		group.Go(func() error {
			binding := protocol.Binding{Hostname: hostname, Login: protocol.Login{User: user}, Seed: 1}
			client, err := probe.Open(ctx, open, binding)
			if err != nil {
				return err
			}
			r := &recorder{client: client, binding: binding, values: map[string]string{}}
			record(r)
			mutex.Lock()
			for key, value := range r.values {
				values[key] = strings.ReplaceAll(value, hostname, profile.HostnamePlaceholder)
			}
			mutex.Unlock()
			return client.Close()
		})
	}
	startSession(first, firstHostname, "root", func(r *recorder) {
		r.recordTables()
		r.recordOutputs()
	})
	startSession(second, secondHostname, "root", (*recorder).recordOutputs)
	for _, user := range ProbeUsers {
		for _, mode := range LoginModes {
			startSession(first, firstHostname, user, func(r *recorder) { r.recordShell(mode) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for key, other := range second {
		// A value that differs in more than numbers stays as it is, and fails its check.
		if template, ok := profile.ProposeTemplate(first[key], other); ok {
			first[key] = template
		}
	}
	_, err := profile.Parse(first)
	return first, err
}

// Learn records the start of a login shell for each of these users and modes.
var (
	ProbeUsers = []string{"root", "probe"}
	LoginModes = []string{profile.ModeLogin, profile.ModeDumb, profile.ModeXterm, profile.ModeColor}
)
