package proxy

import (
	"context"
	"slices"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session"
	"decoysplice/internal/visit"
)

// logBatchSize is the size from which the entries of a read of the log wait for the next one.
const logBatchSize = 1 << 20

// GetStatus implements session.Visit.
func (e *effects) GetStatus() session.VisitStatus {
	status, sessionID := e.visit.member.GetStatus(), e.binding.SessionID
	return session.VisitStatus{
		Version: status.Version, QueuedSize: status.QueuedBytes, RemainingSize: status.RemainingBytes,
		IsTokenUnconfirmed: !status.HasToken, LacksQuorum: !status.HasQuorum, IsContended: status.IsContended, IsSplit: status.IsSplit, MayReunite: status.MayReunite(sessionID),
		HasHiddenWrites: status.Pin.HasOtherWriter(sessionID), HasUnloggedWrites: status.Pin.PreventsHandoff(sessionID) && !status.HasSlot(),
		Joint: getJointStatus(status.State, sessionID),
	}
}

// RefreshStatus implements session.Visit.
func (e *effects) RefreshStatus() { e.visit.member.RefreshViews() }

// AppendDelta implements session.Visit.
func (e *effects) AppendDelta(version uint64, delta protocol.Delta, isWrite bool) {
	member := e.visit.member
	member.Append(version, delta)
	if e.visit.appendedVersion = version; !isWrite {
		return
	}
	e.visit.writtenVersion = version
	if status := member.GetStatus(); status.IsSplit && !status.IsReunionPrevented() {
		member.PreventReunion()
	}
}

// ReadLog implements session.Visit.
func (e *effects) ReadLog(afterVersion, lastVersion uint64) {
	r := (*relay)(e)
	go func() {
		defer r.recoverPanic()
		entries, err := r.readLogEntries(afterVersion, lastVersion)
		r.step(func(now time.Duration) {
			if err == nil {
				r.machine.HandleLogEntries(entries)
			} else if r.machine.GetTier() == protocol.Cheap {
				r.machine.HandleVisitFailure(now, err)
			}
		})
	}()
}

func (c *connection) readLogEntries(afterVersion, lastVersion uint64) (entries []session.LogEntry, _ error) {
	ctx, cancel := context.WithTimeout(c.visit.ctx, c.getVisitTimeout())
	defer cancel()
	size := 0
	for entry, err := range c.visit.member.ReadDeltas(ctx, afterVersion, lastVersion, visit.WithoutPayloads) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, session.LogEntry{Operations: entry.Operations, PayloadSize: entry.PayloadSize, IsOwn: entry.SessionID == c.binding.SessionID})
		if size += (protocol.Message{Data: entry.Operations}).Size(); size >= logBatchSize {
			break
		}
	}
	return entries, nil
}

// payloadConn is a leg's connection, for its outbox. It streams the payloads
// of earlier connections' deltas, which the transcript omits, from the visit's log.
type payloadConn struct {
	protocol.Conn
	connection *connection
}

func needsPayload(input protocol.Message) bool {
	_, found := session.GetPayloadVersion(input)
	return found
}

func (c payloadConn) Write(inputs ...protocol.Message) error {
	for {
		index := slices.IndexFunc(inputs, needsPayload)
		if index < 0 {
			return c.Conn.Write(inputs...)
		}
		if err := c.Conn.Write(inputs[:index]...); err != nil {
			return err
		}
		count, err := c.writeDeltas(inputs[index:])
		if inputs = inputs[index+count:]; err != nil {
			c.Close() // The leg's reader reports the failure.
			return err
		}
	}
}

// writeDeltas writes the first count inputs, which refer to consecutive entries of the log.
func (c payloadConn) writeDeltas(inputs []protocol.Message) (count int, _ error) {
	firstVersion, _ := session.GetPayloadVersion(inputs[0])
	for ; count < len(inputs); count++ {
		if version, _ := session.GetPayloadVersion(inputs[count]); version != firstVersion+uint64(count) {
			break
		}
	}
	v := &c.connection.visit
	for entry, err := range v.member.ReadDeltas(v.ctx, firstVersion-1, firstVersion+uint64(count)-1, visit.WithPayloads) {
		if err == nil {
			err = c.Conn.Write(protocol.NewDelta(entry.Delta))
		}
		if err != nil {
			return 0, err
		}
	}
	return count, nil
}
