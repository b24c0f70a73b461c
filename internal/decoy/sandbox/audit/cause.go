package audit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

// cause is an input that can start programs, or the login of a connection. It is immutable.
type cause struct {
	sessionID string
	event.Cause
	channel uint32
	// flags holds the input's protocol.Repeated and protocol.Emulated.
	flags protocol.Flags
	// commandHash is that of the text of an exec request, and otherwise 0.
	commandHash uint64
}

// unstartedLimit bounds CauseTracker.unstarted.
const unstartedLimit = 64

// CauseTracker finds the input that has caused a process of a slot. Before each input, it labels
// the processes that exist, and a later process inherits the label of its nearest ancestor.
// Its zero value is ready, and it is safe for concurrent use.
type CauseTracker struct {
	mutex  sync.Mutex
	latest *cause
	// processes is nil until a recording starts.
	processes *processTree
	// labels holds a cause by process id. It is nil for a process that is older than the
	// recording, such as a server, whose children belong to the latest input.
	labels map[int]*cause
	// firstLabels holds the first label of each process that has moved to a later line of its channel.
	firstLabels map[int]*cause
	// unstarted holds the latest exec requests whose program has not been seen. It can start after further inputs.
	unstarted []*cause
}

// SetSession attributes what follows to the login of binding.
func (t *CauseTracker) SetSession(binding protocol.Binding) {
	t.beginCause(&cause{sessionID: binding.SessionID, Cause: event.Cause{Leg: binding.Leg}}, false)
}

// TrackSession returns conn, a new session of the slot, with its inputs tracked.
func (t *CauseTracker) TrackSession(conn protocol.Conn, binding protocol.Binding) protocol.Conn {
	return &trackedConn{Conn: conn, tracker: t, binding: binding}
}

func (t *CauseTracker) startLabeling(processes *processTree) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.processes, t.labels = processes, map[int]*cause{}
	for _, pid := range processes.listProcesses() {
		t.labels[pid] = nil
	}
}

// labelRunningRequests labels the programs of exec requests that have started before programs were watched.
func (t *CauseTracker) labelRunningRequests() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.unstarted) == 0 {
		return
	}
	for _, pid := range t.processes.listProcesses() {
		if request := t.takeRequestLocked(splitCommandLine(t.processes.ReadFile(fmt.Sprint(pid, "/cmdline")))); request != nil {
			t.labels[pid] = request
		}
	}
}

func splitCommandLine(text string) []string {
	return strings.Split(strings.TrimSuffix(text, "\x00"), "\x00")
}

// beginCause makes next the latest cause. If isData is true, the processes that can read it get it as their label.
func (t *CauseTracker) beginCause(next *cause, isData bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.processes != nil {
		labels, firstLabels := make(map[int]*cause, len(t.labels)), map[int]*cause{}
		for _, pid := range t.processes.listProcesses() {
			label, isKnown := t.labels[pid]
			if !isKnown {
				label = t.findCauseLocked(pid)
			}
			if isData && label != nil && label.isOnChannelOf(next) && t.processes.readsChannel(pid) {
				label, firstLabels[pid] = next, cmp.Or(t.firstLabels[pid], label)
			} else if first := t.firstLabels[pid]; first != nil {
				firstLabels[pid] = first
			}
			labels[pid] = label
		}
		t.labels, t.firstLabels = labels, firstLabels
	}
	if next.commandHash != 0 {
		t.unstarted = append(t.unstarted[max(len(t.unstarted)+1-unstartedLimit, 0):], next)
	}
	t.latest = next
}

// labelRequest takes the host's id of a thread, and labels it if an exec request has its arguments.
func (t *CauseTracker) labelRequest(threadID int, arguments []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if request := t.takeRequestLocked(arguments); request != nil {
		t.labels[t.processes.convertThreadID(threadID)] = request
	}
}

// takeRequestLocked returns nil unless arguments are those of an exec request.
func (t *CauseTracker) takeRequestLocked(arguments []string) *cause {
	if len(arguments) != 3 || arguments[1] != "-c" {
		return nil
	}
	commandHash := xxhash.Sum64String(arguments[2])
	for index, request := range slices.Backward(t.unstarted) {
		if request.commandHash == commandHash {
			t.unstarted = slices.Delete(t.unstarted, index, index+1)
			return request
		}
	}
	return nil
}

func (c *cause) isOnChannelOf(other *cause) bool {
	return c.sessionID == other.sessionID && c.Leg == other.Leg && c.channel == other.channel
}

func (t *CauseTracker) getLatest() *cause {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.latest
}

// findCause takes the id that the host has for a thread. started, unless it is nil, is
// the cause at the start of its program, when its ancestors had not yet exited.
func (t *CauseTracker) findCause(threadID int, started *cause) *cause {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pid := t.processes.convertThreadID(threadID)
	if _, isLabeled := t.labels[pid]; !isLabeled && started != nil {
		return started
	}
	return t.findCauseLocked(pid)
}

func (t *CauseTracker) findCauseLocked(pid int) *cause {
	const maxDepth = 256
	for range maxDepth {
		if label, isKnown := t.labels[pid]; isKnown {
			// A script's job looks like a reader from its fork until it has replaced its standard input.
			if first := t.firstLabels[pid]; first != nil && t.processes.hasNullInput(pid) {
				return first
			}
			if label != nil {
				return label
			}
			break
		}
		switch status := t.processes.readStatus(pid); {
		case status.parent == 0 || status.session == pid: // It has exited, or a server has started it for a new channel.
			return t.latest
		case status.parent == 1:
			return t.findGroupCauseLocked(status.group)
		default:
			pid = status.parent
		}
	}
	return t.latest
}

// findGroupCauseLocked returns the latest label in the process group of an orphan.
func (t *CauseTracker) findGroupCauseLocked(group int) (found *cause) {
	for pid, label := range t.labels {
		if label != nil && (found == nil || label.Input > found.Input) && t.processes.readStatus(pid).group == group {
			found = label
		}
	}
	if found == nil {
		return t.latest
	}
	return found
}

type trackedConn struct {
	protocol.Conn
	tracker      *CauseTracker
	binding      protocol.Binding
	commandCount int
}

func (c *trackedConn) Write(inputs ...protocol.Message) error {
	for _, input := range inputs {
		startsProgram := c.binding.Protocol == "ssh" && shell.StartsProgram(input.Kind)
		if !startsProgram && !input.Has(protocol.Submit) {
			continue
		}
		next := &cause{sessionID: c.binding.SessionID, channel: input.Channel, flags: input.Flags & (protocol.Repeated | protocol.Emulated)}
		if next.Leg = c.binding.Leg; input.Has(protocol.Submit) {
			c.commandCount++
			next.Input = c.commandCount
		}
		if startsProgram && input.Kind == shell.KindExec {
			next.commandHash = xxhash.Sum64(input.Data)
		}
		c.tracker.beginCause(next, !startsProgram)
	}
	return c.Conn.Write(inputs...)
}
