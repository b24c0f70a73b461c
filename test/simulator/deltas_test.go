package simulator

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session"
)

// The operations of a write are its command's serial number, legSeparator and the leg that has emitted it.
const legSeparator = "@"

// fileState is the part of an instance that deltas describe.
type fileState struct {
	// writes lists the serial numbers of writes and the operations of the peer's deltas, in their order.
	writes []string
	// expectedWrites lists what the instance must have, according to its inputs.
	expectedWrites []string
}

func getWriteName(operations []byte) string {
	name, _, _ := strings.Cut(string(operations), legSeparator)
	return name
}

// writeFile makes the write of the command with serialNumber. A faulty slot loses it, which no reply shows.
func (i *instance) writeFile(serialNumber string) {
	if i.stopped || i.drawBool(i.decoy.lostWriteShare) {
		return
	}
	if i.writes = append(i.writes, serialNumber); i.decoy.tier == protocol.Cheap {
		output := protocol.NewDelta(protocol.Delta{Operations: fmt.Append(nil, serialNumber, legSeparator, i.leg.id)})
		output.Flags = protocol.Persistent
		protocol.SetFingerprint(&output, uint64(crc32.ChecksumIEEE([]byte(serialNumber))))
		i.emitAtOnce(output)
	}
}

// writeFileLater is a background job. Its order among other writes differs between decoys.
func (i *instance) writeFileLater(serialNumber string) {
	i.scheduleAfter(i.drawDuration(50*time.Millisecond), func() { i.writeFile(serialNumber) })
}

func (i *instance) emitAtOnce(output protocol.Message) {
	if !i.hung {
		i.outputs.transmitMessage(func() { i.proxy.receiveOutput(i.leg, output) })
	}
}

func (i *instance) handleStateInput(input protocol.Message) {
	delta, _ := protocol.DecodeDelta(input.Data)
	switch name := getWriteName(delta.Operations); {
	case input.Kind == protocol.KindBarrier:
		i.emitAtOnce(input)
	case input.Kind == protocol.KindStateCheck:
		missing := slices.DeleteFunc(slices.Clone(i.expectedWrites), func(name string) bool { return slices.Contains(i.writes, name) })
		i.emitAtOnce(protocol.NewStateVerdict(strings.Join(missing, " ")))
	case input.IsExpectedDelta():
		i.expectedWrites = append(i.expectedWrites, name)
	case input.Kind == protocol.KindDelta: // Later replies show where among the commands it was applied.
		i.writes, i.checksum = append(i.writes, name), crc32.Update(i.checksum, crc32.IEEETable, delta.Operations)
	}
}

// checkStateInput requires that each leg gets the peer's deltas once and in order, and that only slots get payloads.
func (c *checker) checkStateInput(l *leg, input protocol.Message) {
	if input.Kind != protocol.KindDelta || input.IsExpectedDelta() {
		return
	}
	entries := c.proxy.visit.entries
	index := l.history.logVersion + slices.IndexFunc(entries[l.history.logVersion:], func(entry session.LogEntry) bool { return !entry.IsOwn })
	delta, _ := protocol.DecodeDelta(input.Data)
	version, hasPayload := session.GetPayloadVersion(input)
	if index < l.history.logVersion || string(delta.Operations) != string(entries[index].Operations) ||
		hasPayload != (l.tier == protocol.Full && entries[index].PayloadSize > 0) || hasPayload && version != uint64(index+1) {
		c.reportf(invariantLog, "leg %d at version %d is sent %q with the payload of version %d", l.id, l.history.logVersion, delta.Operations, version)
	}
	l.history.logVersion = index + 1
}

// checkCurrent requires that l has been sent every delta of the peer.
func (c *checker) checkCurrent(l *leg) {
	if c.proxy.options.Retention && !c.proxy.options.Returning &&
		slices.ContainsFunc(c.proxy.visit.entries[l.history.logVersion:], func(entry session.LogEntry) bool { return !entry.IsOwn }) {
		c.reportf(invariantLog, "leg %d has version %d of %d", l.id, l.history.logVersion, len(c.proxy.visit.entries))
	}
}

func (c *checker) checkAppend(delta protocol.Delta) {
	name := getWriteName(delta.Operations)
	if string(delta.Operations) != fmt.Sprint(name, legSeparator, c.owner.id) || slices.Contains(c.appendedWrites, name) {
		c.reportf(invariantLog, "%q is appended after %q, while leg %d delivers", delta.Operations, c.appendedWrites, c.owner.id)
	}
	c.appendedWrites = append(c.appendedWrites, name)
	// The owner must have made the write on top of exactly the log's state.
	var expected []string
	for _, entry := range c.proxy.visit.entries {
		expected = append(expected, getWriteName(entry.Operations))
	}
	for _, appended := range c.appendedWrites {
		if !slices.Contains(expected, appended) {
			expected = append(expected, appended)
		}
	}
	if actual := c.owner.instance.writes; len(actual) < len(expected) || !slices.Equal(actual[:len(expected)], expected) {
		c.reportf(invariantLog, "the log is %q, but leg %d has written %q", expected, c.owner.id, actual)
	}
}

// checkConfirmation runs when output is written. The Command of a cheap decoy's Persistent output is its write.
func (c *checker) checkConfirmation(output protocol.Message, owner *leg) {
	switch v := c.proxy.visit; {
	case !c.proxy.options.Retention || c.proxy.options.Returning:
	case owner.tier == protocol.Full && v.slotLeg == nil:
		c.reportf(invariantLog, "leg %d answers before it is the visit's slot", owner.id)
	case output.Has(protocol.Persistent):
		c.coverage["visit: confirmed write"]++
		if !slices.ContainsFunc(v.entries, func(entry session.LogEntry) bool { return getWriteName(entry.Operations) == output.Command }) {
			c.reportf(invariantLog, "the write %s is confirmed before its commit", output.Command)
		}
	}
}

// checkAppliedLog requires that next, a slot, has applied the peer's deltas, and not only been sent them.
func (c *checker) checkAppliedLog(next *leg) {
	for _, entry := range c.proxy.visit.entries {
		if name := string(entry.Operations); next.retained && !entry.IsOwn && !slices.Contains(next.instance.writes, name) {
			c.reportf(invariantLog, "leg %d becomes the visit's slot before it has applied %s", next.id, name)
		}
	}
}

// checkSlotState runs at a handoff. The slot of a sequential client must have the writes of each finished command.
func (c *checker) checkSlotState(next *leg) {
	if first := c.attacker.clients[0]; len(c.attacker.clients) > 1 || first.pipelined || first.transfersFiles {
		return
	}
	c.coverage["visit: compared slot"]++
	for _, name := range c.confirmedWrites[:c.finishedCount] {
		if !slices.Contains(next.instance.writes, name) {
			c.reportf(invariantState, "leg %d is promoted without the write %s", next.id, name)
		}
	}
}
