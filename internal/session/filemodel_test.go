package session

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/session/transcript"
)

// fileWorld runs a seeded session on decoys that have one file. A command is a list of
// steps: "+TEXT" appends to the file, "?" prints it, "!" is unsupported, and a duration sleeps.
type fileWorld struct {
	*harness
	tasks      []fileTask
	decoys     map[LegID]*fileDecoy
	published  *fileDecoy
	outageEnd  time.Duration
	isFinished bool
	// confirmed is the file as of the primary's last delivered output.
	confirmed string
}

type fileTask struct {
	time time.Duration
	run  func()
}

type fileDecoy struct {
	world   *fileWorld
	isCheap bool
	file    string
	running map[uint32]bool
	emit    func(protocol.Message)
}

func (w *fileWorld) scheduleAfter(delay time.Duration, run func()) {
	index := slices.IndexFunc(w.tasks, func(task fileTask) bool { return task.time > w.now+delay })
	if index < 0 {
		index = len(w.tasks)
	}
	w.tasks = slices.Insert(w.tasks, index, fileTask{w.now + delay, run})
}

// runTasks runs until advance returns Never and no task is left.
func (w *fileWorld) runTasks(advance func() time.Duration) {
	for deadline := advance(); deadline != Never || len(w.tasks) > 0; deadline = advance() {
		if w.now = deadline; len(w.tasks) > 0 && w.tasks[0].time <= deadline {
			task := w.tasks[0]
			w.tasks, w.now = w.tasks[1:], task.time
			task.run()
		}
	}
}

func (d *fileDecoy) handleInput(input protocol.Message) {
	if input.Has(protocol.Submit) {
		d.running[input.Channel] = true
		d.runSteps(input.Channel, strings.Fields(string(input.Data)))
	} else {
		d.runSteps(input.Channel, nil) // an interrupt
	}
}

func (d *fileDecoy) runSteps(number uint32, steps []string) {
	emitText := func(text string, emulatorFlags protocol.Flags) {
		output := protocol.Message{Channel: number}
		if text != "" {
			output.Kind, output.Flags, output.Data = protocol.FirstKind, protocol.Stream, []byte(text)
		}
		if d.isCheap {
			output.Flags, output.Fields = output.Flags|emulatorFlags, []protocol.Field{{Type: d.file}}
		}
		if !isBlank(output) {
			d.emit(output)
		}
	}
	if !d.running[number] {
		return
	}
	for ; len(steps) > 0; steps = steps[1:] {
		switch duration, err := time.ParseDuration(steps[0]); {
		case steps[0][0] == '+':
			d.file += steps[0]
			emitText("", protocol.Persistent)
		case err == nil:
			emitText("", protocol.Unsupported|protocol.Approximate)
			d.world.scheduleAfter(duration, func() { d.runSteps(number, steps[1:]) })
			return
		case steps[0] == "?":
			emitText(d.file+"\n", 0)
		case steps[0] == "fail" || d.isCheap:
			emitText("failure\n", protocol.Unsupported)
			steps = steps[:1]
		}
	}
	delete(d.running, number)
	d.emit(protocol.EndMarker(number))
}

func (w *fileWorld) OpenLeg(id LegID, tier protocol.Tier, _ bool, _ []string) {
	w.decoys[id] = &fileDecoy{world: w, isCheap: tier == protocol.Cheap, running: map[uint32]bool{}}
	w.decoys[id].emit = func(output protocol.Message) { w.machine.HandleOutput(w.now, id, output) }
	w.scheduleAfter(time.Millisecond, func() {
		if tier == protocol.Full && w.now < w.outageEnd {
			w.machine.HandleLegClosed(w.now, id, errDecoyCrashed)
			return
		}
		w.machine.HandleLegOpened(id, fmt.Sprint("decoy", id))
		w.decoys[id].emit(protocol.EndMarker(0))
	})
}

func (w *fileWorld) Send(id LegID, input protocol.Message) {
	w.scheduleAfter(time.Millisecond, func() {
		w.machine.HandleSent(id, input.Size())
		w.decoys[id].handleInput(input)
	})
}

func (w *fileWorld) Deliver(output protocol.Message) {
	if len(output.Fields) > 0 {
		w.confirmed = max(w.confirmed, output.Fields[0].Type)
	}
	w.scheduleAfter(0, func() { w.machine.HandleDelivered(output.Size()) })
}

func (w *fileWorld) ClaimLeg(id LegID) {
	w.scheduleAfter(time.Millisecond, func() { w.acknowledgeClaim(id) })
}
func (w *fileWorld) RetainLeg(id LegID) { w.published = w.decoys[id] }
func (w *fileWorld) Finish(string)      { w.isFinished = true }

func (w *fileWorld) Commit(commit event.Commit) {
	w.scheduleAfter(time.Millisecond, func() { w.machine.HandleCommitDurable(commit.Epoch) })
}

func (w *fileWorld) IsReadOnly(input protocol.Message) bool {
	return !strings.Contains(input.Command, "+")
}

func (w *fileWorld) BuildSubstitutes(refused []protocol.Message, _ protocol.Message) []protocol.Message {
	refused[0].Data = []byte(strings.Replace(refused[0].Command, "!", "fail", 1))
	return refused
}

// scheduleCommands starts each at a whole second. Each channel's timers end at an offset of their own, so that no two events race.
func (w *fileWorld) scheduleCommands(random *rand.Rand) (commands []string, endTime time.Duration) {
	for number := uint32(1); number <= 6; number++ {
		endTime += time.Duration(1+random.IntN(3)) * time.Second
		sleep := time.Duration(random.IntN(6))*time.Second + time.Duration(number)*130*time.Millisecond
		forms := []string{"+%[1]d", "+%[1]d ?", "?", "%[2]s +%[1]d", "%[2]s +%[1]d 9s", "+%[1]d %[2]s +%[1]d", "! +%[1]d", "+%[1]d ! +0"}
		command := fmt.Sprintf(forms[random.IntN(len(forms))]+"%.0[2]s", number, sleep)
		commands = append(commands, fmt.Sprint(endTime, ": ", command))
		w.scheduleAfter(endTime, func() {
			w.machine.HandleInput(protocol.Message{Channel: number, Kind: protocol.FirstKind, Flags: protocol.Submit, Data: []byte(command), Command: command})
		})
		if random.IntN(4) == 0 {
			w.scheduleAfter(endTime+2*time.Second, func() {
				w.machine.HandleInput(protocol.Message{Channel: number, Kind: protocol.FirstKind, Flags: protocol.Continue, Data: []byte("INT")})
			})
		}
	}
	return commands, endTime
}

// copyWrites does what the proxy does for a closed session that has unsaved writes.
func (w *fileWorld) copyWrites() (err error) {
	replay, err := w.machine.NewCopy(w.now, "slot", testStallTimeout)
	if err != nil {
		return err
	}
	w.published = &fileDecoy{world: w, running: map[uint32]bool{}, emit: func(output protocol.Message) { replay.HandleOutput(w.now, output) }}
	w.published.emit(protocol.EndMarker(0))
	w.runTasks(func() time.Duration {
		inputs, deadline, advanceErr := replay.Advance(w.now)
		if advanceErr != nil {
			err = advanceErr
			return Never
		}
		for _, input := range inputs {
			w.scheduleAfter(time.Millisecond, func() {
				replay.HandleSent([]protocol.Message{input})
				w.published.handleInput(input)
			})
		}
		return deadline
	})
	return err
}

func checkReturningReader(t *testing.T, seed uint64, directory string) {
	random := rand.New(rand.NewPCG(seed, 0))
	w := &fileWorld{harness: &harness{t: t}, decoys: map[LegID]*fileDecoy{}, published: &fileDecoy{}}
	w.machine = New(Options{Effects: w, Policy: w, Transcript: transcript.New(directory, 1<<30), Retention: true, FollowerDebt: time.Hour, UnsupportedTimeout: 5 * time.Second})
	commands, endTime := w.scheduleCommands(random)
	w.outageEnd = []time.Duration{0, endTime / 2, endTime + 10*time.Second, time.Hour}[random.IntN(4)]
	isTranscriptLost := false
	if random.IntN(3) == 0 { // A takeover loses the followers, and a long transcript.
		w.scheduleAfter(time.Duration(random.Int64N(int64(2*endTime))), func() {
			if isTranscriptLost = random.IntN(2) == 0; isTranscriptLost {
				w.machine.HandleTranscriptLoss()
			}
			for _, l := range w.machine.legs {
				if l.isFollower() {
					w.machine.HandleLegClosed(w.now, l.id, errDecoyCrashed)
				}
			}
		})
	}
	w.scheduleAfter(endTime+time.Minute, func() { w.machine.HandleDisconnect(w.now, "reset") })
	w.runTasks(func() time.Duration { return w.machine.Advance(w.now) })
	if w.machine.HasUnsavedWrites() {
		if err := w.copyWrites(); err != nil {
			if !isTranscriptLost {
				t.Errorf("seed %d: the copy of %q fails: %v", seed, commands, err)
			}
			return
		}
	}
	// A command that was still held may have run between confirmed ones.
	hasConfirmedWrites := regexp.MustCompile(strings.ReplaceAll(w.confirmed, "+", ".*")).MatchString(w.published.file)
	isComplete := w.machine.closeReason == "reset"
	if primary := w.decoys[w.machine.primary.id]; !w.isFinished || !hasConfirmedWrites || isComplete && w.published.file != primary.file {
		t.Errorf("seed %d: after %q with no slot until %s, the visit has %q, the primary %q, and %q was confirmed", seed, commands, w.outageEnd, w.published.file, primary.file, w.confirmed)
	}
}

func TestReturningReaderSeesEveryConfirmedWriteInOrder(t *testing.T) {
	directory := t.TempDir()
	for seed := range uint64(5000) {
		checkReturningReader(t, seed, directory)
	}
}
