package faults_test

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// loggedSession is what the capture log alone says about a session.
type loggedSession struct {
	proxy, wire, output string
	// owners is indexed by epoch. The first primary has no Cause.
	owners []event.Commit
}

func (s *loggedSession) getOwner() event.Commit {
	if len(s.owners) == 0 {
		return event.Commit{}
	}
	return s.owners[len(s.owners)-1]
}

// readLog returns the sessions by source address. It stops each at its first
// record that the loss of one capture node could remove.
func (c *cluster) readLog() map[string]*loggedSession {
	sessions := map[string]*loggedSession{}
	var current *loggedSession
	err := reader.NewOffline(c.deployment.Captures).Read(c.t.Context(), record.Filter{}, func(entry reader.Entry) error {
		if entry.Sequence == 1 {
			current = &loggedSession{}
		}
		if current == nil || entry.MissingCount > 0 || len(entry.Copies) < 2 {
			current = nil
			return nil
		}
		return current.applyRecord(entry.Record, sessions)
	})
	testenv.RequireNoError(c.t, err)
	return sessions
}

func (s *loggedSession) applyRecord(stored record.Record, sessions map[string]*loggedSession) error {
	switch stored.Type {
	case record.Wire:
		s.wire += string(stored.Payload)
	case record.Output:
		output, err := stored.DecodeMessage()
		s.output += string(output.Data)
		return err
	case record.Event:
		details, err := stored.DecodeEvent()
		switch details := details.(type) {
		case event.Connect:
			s.proxy, sessions[details.Source.String()] = details.Proxy, s
		case event.Attach:
			s.owners = append(s.owners, event.Commit{Decoy: details.Decoy, Tier: details.Tier})
		case event.Commit:
			if int(details.Epoch) != len(s.owners) {
				return fmt.Errorf("%+v follows the owners %+v", details, s.owners)
			}
			s.owners = append(s.owners, details)
		}
		return err
	}
	return nil
}

func (c *cluster) findSession(conn net.Conn) *loggedSession {
	c.t.Helper()
	logged := c.readLog()[conn.LocalAddr().String()]
	if logged == nil {
		c.t.Fatalf("the log has no session from %s", conn.LocalAddr())
	}
	return logged
}

// requireCommits compares the causes of the promotions of conn's session.
func (c *cluster) requireCommits(conn net.Conn, expected ...string) {
	c.t.Helper()
	commits := c.findSession(conn).owners[1:]
	if !slices.EqualFunc(commits, expected, func(commit event.Commit, cause string) bool { return commit.Cause == cause }) {
		c.t.Fatalf("the commits are %+v, expected the causes %q", commits, expected)
	}
}

// checkHistories requires that the log accounts for all that clients received.
func (c *cluster) checkHistories(clients ...*client) {
	c.t.Helper()
	sessions := c.readLog()
	for _, history := range clients {
		logged := sessions[history.LocalAddr().String()]
		if problem := compareHistory(history, logged); problem != "" {
			c.t.Fatalf("%s: the client received %q, and the log has %+v", problem, history.received, logged)
		}
	}
}

func compareHistory(history *client, logged *loggedSession) (problem string) {
	var answeredInput strings.Builder
	for _, x := range history.answered {
		answeredInput.WriteString(x.command + "\r\n")
	}
	isClean := func(owner event.Commit) bool { return owner.Decoy == cleanDecoy }
	switch {
	case history.received == "":
	case logged == nil || len(logged.owners) == 0:
		return "the log names no owner"
	case !strings.HasPrefix(logged.wire, answeredInput.String()):
		return "answered input is not on two machines"
	case !strings.HasPrefix(logged.output, history.received):
		return "received output is not on two machines"
	case slices.Contains(history.answered, trigger) && logged.getOwner().Tier != string(protocol.Full):
		return "a full machine answered without a commit"
	case slices.Contains(history.answered, risky) && !slices.ContainsFunc(logged.owners, isClean):
		return "a voter answered without a commit"
	}
	return ""
}
