package shell

import (
	"cmp"
	"context"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// Learn records the start of a login shell for each of these users and modes.
var (
	ProbeUsers = []string{"root", "probe"}
	LoginModes = []string{profile.ModeLogin, profile.ModeDumb, profile.ModeXterm, profile.ModeColor}
)

// listProbeBindings returns two identities that differ in every value and in its length.
func listProbeBindings() [2]protocol.Binding {
	now := time.Now().Truncate(time.Second)
	return [...]protocol.Binding{{
		Hostname: "probe-first", BootTime: now.Add(-720 * time.Hour), Seed: 1,
		Source: netip.MustParseAddrPort("198.51.100.7:40123"), Target: netip.MustParseAddrPort("203.0.113.109:22"),
	}, {
		Hostname: "probe-second", BootTime: now.Add(-500*time.Hour - 1234*time.Second), Seed: 2,
		Source: netip.MustParseAddrPort("198.51.100.88:50234"), Target: netip.MustParseAddrPort("192.0.2.7:22"),
	}}
}

// Learn records the values of Persona.Services["ssh"]. It runs the probes in
// slots with two identities, and keeps what it can express as a template of both.
func Learn(ctx context.Context, open func(protocol.Binding) (protocol.Conn, error)) (map[string]string, error) {
	bindings, values := listProbeBindings(), [2]map[string]string{{}, {}}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8) // sshd drops logins beyond ten at once
	startSession := func(index int, user string, record func(*recorder)) {
		group.Go(func() error {
			binding := bindings[index]
			binding.Login.User = user
			client, err := probe.Open(ctx, open, binding)
			if err != nil {
				return err
			}
			r := &recorder{client: client, binding: binding, identity: profile.NewIdentity(binding), values: map[string]string{}}
			record(r)
			mutex.Lock()
			for key, value := range r.values {
				values[index][key] = r.identity.InsertPlaceholders(value)
			}
			mutex.Unlock()
			return client.Close()
		})
	}
	rootSurveys, userSurveys, terminalSurvey := [2]survey{{}, {}}, [2]survey{{}, {}}, survey{}
	var trees [2][]treeEntry
	for index, environment := range [][]string{nil, {"LANG=C.UTF-8"}} {
		startSession(index, "root", func(r *recorder) {
			if index == 0 {
				r.recordTables()
			}
			trees[index] = r.listTree()
			r.recordOutputs()
		})
		for user, replies := range map[string]survey{ProbeUsers[0]: rootSurveys[index], ProbeUsers[1]: userSurveys[index]} {
			startSession(index, user, func(r *recorder) {
				r.client.Setup.Environment = environment
				r.runSurvey(replies, nil)
			})
		}
	}
	startSession(0, "root", func(r *recorder) {
		r.runSurvey(terminalSurvey, &shell.Terminal{Term: profile.ModeColor, Size: shell.Size{Columns: profile.TerminalWidth, Rows: 24}})
	})
	for _, user := range ProbeUsers {
		for _, mode := range LoginModes {
			startSession(0, user, func(r *recorder) { r.recordShell(mode) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	merged := mergeValues(values[0], values[1])
	merged[profile.KeyTree] = formatTree(trees, bindings)
	isSameOnTerminal := compareTerminalSurvey(rootSurveys[0], terminalSurvey)
	addReplies(merged, mergeSurveys(rootSurveys[0], rootSurveys[1], isSameOnTerminal), mergeSurveys(userSurveys[0], userSurveys[1], isSameOnTerminal))
	_, err := profile.Parse(merged)
	return merged, err
}

// mergeValues omits a value whose two recordings differ in more than numbers.
func mergeValues(first, second map[string]string) map[string]string {
	merged := map[string]string{}
	for key, value := range first {
		if template, isMerged := profile.MergeRecordings(value, cmp.Or(second[key], value)); isMerged {
			merged[key] = template
		}
	}
	return merged
}

// addReplies stores a reply once if it is equal for root and for other users.
func addReplies(values, rootReplies, userReplies map[string]string) {
	for line, reply := range rootReplies {
		if userReplies[line] == reply {
			values[profile.PrefixReply+line] = reply
			delete(userReplies, line)
		} else {
			values[profile.PrefixRootReply+line] = reply
		}
	}
	for line, reply := range userReplies {
		values[profile.PrefixUserReply+line] = reply
	}
}
