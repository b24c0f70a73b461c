package checker

import (
	"cmp"
	"encoding/hex"
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// session is a client history with the checker's conclusions about it.
type session struct {
	*history.Session
	script *workload.Script
	host   *HostEvidence
	traces []*trace
	// flag is the first thing that the attacker could notice, or nil.
	flag *history.Failure
	// isFaulted reports that the session's own proxy or decoy had a fault.
	isFaulted bool
}

// getMainTrace returns the connection of the escalate step, or else the last one.
func (s *session) getMainTrace() *trace {
	for _, t := range s.traces[:len(s.traces)-1] {
		if t.findTrigger() != nil {
			return t
		}
	}
	return s.traces[len(s.traces)-1]
}

// trace joins the client's, the decoys' and the log's records of one connection.
type trace struct {
	*history.Connection
	session *session
	// commands holds the exchanges that decoys journal. Index i of commands
	// corresponds to index i of each leg's Commands.
	commands []*command
	legs     []*leg // in the order in which they opened
	log      mergedLog
	// firstFault is the earliest fault of the proxy or of an owner, or nil.
	firstFault *FaultReport
}

func (t *trace) getProtocol() string { return t.session.script.GetProtocol(t.Name) }

// command is a client's command with the decoy that answered it.
type command struct {
	*history.Exchange
	index int
	step  *workload.Step
	// owner is the leg whose reply the client received, or nil if none is proven.
	owner *leg
	// primary is the leg that owned the session before a vote on this command.
	primary *leg
	// isSplit reports that an earlier decoy may have begun the reply that owner ended.
	isSplit bool
}

// leg is a decoy's journal of one connection.
type leg struct {
	*history.Leg
	host       *HostEvidence
	comparison comparison
	// truncation is the fault that may have destroyed the last entries, or nil.
	truncation *FaultReport
}

// hasAnswered reports whether the leg completed its reply to command index.
func (l *leg) hasAnswered(index int) bool {
	return index < len(l.Commands) && l.Commands[index].ServiceTime > 0
}

// joinEvidence returns the selected sessions, in start order, with their server records.
// The others have none, and are evidence only because they have failed.
func joinEvidence(evidence *Evidence) (sessions, unselected []*session) {
	index := traceIndex{}
	for _, host := range evidence.Hosts {
		for _, record := range host.Sessions {
			s := &session{Session: record, script: evidence.Workload.Scripts[record.Script], host: host}
			for _, connection := range record.Connections {
				s.traces = append(s.traces, newTrace(s, connection))
			}
			if !record.IsSelected(&evidence.Hosts[0].Manifest) {
				unselected = append(unselected, s)
				continue
			}
			for _, t := range s.traces {
				index[t.Flow] = append(index[t.Flow], t)
			}
			sessions = append(sessions, s)
		}
	}
	tracesByID, connects := map[[16]byte]*trace{}, indexConnects(evidence)
	for _, host := range evidence.Hosts {
		for _, record := range host.Legs {
			if t := index.findTrace(record.Flow, record.ConnectTime); t != nil && connects.isOwnTime(t, record.ConnectTime) {
				t.legs = append(t.legs, &leg{Leg: record, host: host})
			}
		}
		for _, stream := range host.Streams {
			if stream.Connect == nil {
				continue
			}
			if t := index.findTrace(stream.Connect.Flow, stream.Connect.Time); t != nil && connects.isOwnTime(t, stream.Connect.Time) {
				tracesByID[stream.SessionID] = t
				t.log.sessionID, t.log.proxy = hex.EncodeToString(stream.SessionID[:]), stream.Connect.Proxy
			}
		}
	}
	takeovers := indexTakeovers(evidence)
	for _, addRecords := range []func(*mergedLog, *HostEvidence, *history.LogStream, uint64){(*mergedLog).addStream, (*mergedLog).addRepeatedRecords} {
		for _, host := range evidence.Hosts {
			for _, stream := range host.Streams {
				if t := tracesByID[stream.SessionID]; t != nil {
					addRecords(&t.log, host, stream, takeovers.findFence(stream))
				}
			}
		}
	}
	for _, s := range sessions {
		for _, t := range s.traces {
			slices.SortFunc(t.legs, func(a, b *leg) int { return cmp.Compare(a.OpenTime, b.OpenTime) })
		}
	}
	slices.SortFunc(sessions, func(a, b *session) int { return cmp.Compare(a.traces[0].OpenTime, b.traces[0].OpenTime) })
	return sessions, unselected
}

func newTrace(s *session, connection *history.Connection) *trace {
	t := &trace{Connection: connection, session: s}
	for index := range connection.Exchanges {
		if exchange := &connection.Exchanges[index]; exchange.Command != "" {
			t.commands = append(t.commands, &command{Exchange: exchange, index: len(t.commands), step: s.script.FlatSteps[exchange.StepIndex]})
		}
	}
	return t
}

// connectTimeLimit bounds clock error plus SYN retransmission. A record that is
// wrongly excluded by it shows as a violation.
const connectTimeLimit = 30 * time.Second

// traceIndex holds the connections that used each address pair.
type traceIndex map[history.Flow][]*trace

// findTrace returns the connection of flow that opened nearest to connectTime.
// The kernel reuses a source port far more slowly than clocks differ.
func (x traceIndex) findTrace(flow history.Flow, connectTime time.Duration) *trace {
	if len(x[flow]) == 0 {
		return nil
	}
	nearest := slices.MinFunc(x[flow], func(a, b *trace) int {
		return cmp.Compare((a.OpenTime - connectTime).Abs(), (b.OpenTime - connectTime).Abs())
	})
	// In a sampled run, the record may belong to a connection with no history.
	if (nearest.OpenTime - connectTime).Abs() > connectTimeLimit {
		return nil
	}
	return nearest
}

// connectIndex holds the times at which proxies accepted connections.
type connectIndex map[history.Flow][]time.Duration

func indexConnects(evidence *Evidence) connectIndex {
	index := connectIndex{}
	for _, host := range evidence.Hosts {
		for _, stream := range host.Streams {
			if connect := stream.Connect; connect != nil {
				index[connect.Flow] = append(index[connect.Flow], connect.Time)
			}
		}
	}
	return index
}

// isOwnTime reports false if connectTime belongs to another connection on the
// ports of t. In a sampled run, that one may have no history.
func (x connectIndex) isOwnTime(t *trace, connectTime time.Duration) bool {
	findNearest := func(target time.Duration) time.Duration {
		return slices.MinFunc(x[t.Flow], func(a, b time.Duration) int { return cmp.Compare((a - target).Abs(), (b - target).Abs()) })
	}
	return len(x[t.Flow]) == 0 || findNearest(connectTime) == findNearest(t.OpenTime)
}
