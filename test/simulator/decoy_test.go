package simulator

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// A file name is filePrefix, randomLength upper-case letters and a three-digit
// serial number. No other text has upper-case letters.
const (
	filePrefix     = "/tmp/tmp."
	randomLength   = 7
	fileNameLength = len(filePrefix) + randomLength + 3
)

var bulkData = bytes.Repeat([]byte("0123456789abcdefghijklmnopqrstuvwxyz\n"), 2000)

type modelDecoy struct {
	*world
	node
	tier                           protocol.Tier
	giveawayShare, divergenceShare float64
	lostWriteShare                 float64
	restartTime                    time.Duration
	instances                      []*instance
	// greetingFlags lacks protocol.Script on a third-party decoy.
	greetingFlags protocol.Flags
	// suspicionCount counts the current reasons to suspect the decoy.
	suspicionCount int
	// unresponsiveCount counts those that have lasted failoverTimeout.
	unresponsiveCount int
}

// fullCount is the number of full machines, which are first in world.decoys.
const fullCount = 3

func newDecoys(w *world) (decoys []*modelDecoy) {
	greetingFlags := map[protocol.Tier]protocol.Flags{}
	for _, tier := range []protocol.Tier{protocol.Cheap, protocol.Full} {
		greetingFlags[tier] = drawElement(w.scheduler, 0, protocol.Script, protocol.Script)
	}
	if w.isSurvey {
		greetingFlags[protocol.Full] |= protocol.Emulated
	}
	for index := range fullCount + 3 + w.IntN(5) {
		d := &modelDecoy{world: w, tier: protocol.Cheap}
		switch {
		case index < fullCount:
			d.tier = protocol.Full
		case w.profile == arbitrary || w.profile == faultFree && index == fullCount:
			d.giveawayShare = drawElement(w.scheduler, 0, 0.5, 1)
		}
		if w.profile == arbitrary {
			d.divergenceShare = drawElement(w.scheduler, 0, 0, 0, 0.2)
		}
		if w.profile == arbitrary && d.tier == protocol.Full {
			d.lostWriteShare = drawElement(w.scheduler, 0, 0.5, 1)
		}
		d.name, d.greetingFlags = fmt.Sprint(d.tier, "-", index), greetingFlags[d.tier]
		decoys = append(decoys, d)
	}
	return decoys
}

// isAvailable follows package pool: a session has one leg on a cheap decoy.
func (d *modelDecoy) isAvailable() bool {
	return d.now >= d.restartTime && (d.tier == protocol.Full || !slices.ContainsFunc(d.instances, func(i *instance) bool { return !i.leg.closed }))
}

func (d *modelDecoy) startInstance(l *leg) *instance {
	started := &instance{
		world: d.world, decoy: d, leg: l, evictable: l.speculative, hung: d.hangsNextInstance,
		inputs: d.newLink(&d.node), outputs: d.newLink(&d.node), channels: map[uint32]*decoyChannel{0: {}},
	}
	d.instances, d.hangsNextInstance = append(d.instances, started), false
	started.emitOutput(started.channels[0], protocol.Message{Kind: shell.KindData, Flags: protocol.End | d.greetingFlags, Data: []byte("greeting\n")})
	return started
}

// scheduleSuspicion makes the decoy suspect from suspicionTimeout until duration
// has passed.
func (d *modelDecoy) scheduleSuspicion(duration time.Duration) {
	if duration <= suspicionTimeout {
		return
	}
	d.scheduleAfter(suspicionTimeout, func() { d.addSuspicion(&d.suspicionCount, 1) })
	d.scheduleAfter(duration, func() { d.addSuspicion(&d.suspicionCount, -1) })
	if duration > failoverTimeout {
		d.scheduleAfter(failoverTimeout, func() { d.addSuspicion(&d.unresponsiveCount, 1) })
		d.scheduleAfter(duration, func() { d.addSuspicion(&d.unresponsiveCount, -1) })
	}
}

func (d *modelDecoy) addSuspicion(count *int, change int) {
	*count += change
	d.proxy.timer.advanceDeadline(d.now)
}

func (d *modelDecoy) failInstances() {
	for _, running := range d.instances {
		running.closeConnection(errRevoked)
	}
}

// instance is the state of one leg on a decoy.
type instance struct {
	*world
	decoy                    *modelDecoy
	leg                      *leg
	inputs, outputs          *link
	evictable, stopped, hung bool
	// hasSubstitute is set while the input is one of policy.BuildSubstitutes.
	hasSubstitute bool
	// checksum covers all commands and uploads, and appears in each reply.
	checksum uint32
	files    []string
	fileState
	channels map[uint32]*decoyChannel
}

type decoyChannel struct {
	number uint32
	mode   channelMode
	// uploadCommand waits for the end of stdin.
	uploadCommand string
	// outputTime is the time of the last scheduled output other than echo.
	outputTime time.Duration
	isProbing  bool
}

func (i *instance) closeConnection(cause error) {
	if !i.stopped {
		i.stopped = true
		i.outputs.transmitMessage(func() { i.proxy.receiveClose(i.leg, cause) })
	}
}

// detectHang fails a hung instance, as its host does. Only a primary gets that
// help, so that a hung follower tests the progress rule.
func (i *instance) detectHang() {
	if i.hung {
		i.scheduleAfter(decoyTimeout, func() { i.closeConnection(errRevoked) })
	}
}

func (i *instance) handleInput(input protocol.Message) {
	c := i.channels[input.Channel]
	i.hasSubstitute = input.Has(protocol.Unsupported)
	switch {
	case !i.stopped && (input.IsStateMessage() || input.Kind == protocol.KindBarrier):
		i.handleStateInput(input)
	case i.stopped || input.Kind == protocol.KindRaw || input.Has(protocol.OutOfBand):
	case input.Kind == protocol.KindCloseWrite:
		i.closeAfterOutput()
	case input.Kind == shell.KindSetup:
		i.channels[input.Channel] = &decoyChannel{number: input.Channel, mode: channelMode(input.Data[0])}
	case input.Kind == shell.KindClose:
		if c.isProbing {
			i.reportf(invariantReplay, "leg %d has channel %d closed before its command has ended", i.leg.id, c.number)
		}
	case strings.HasPrefix(input.Command, programProbe):
		i.startProbe(c)
	case input.Kind == shell.KindShell:
		i.endReply(c)
	case input.Kind == shell.KindEOF && c.mode == modePipe:
		i.endChannel(c)
	case input.Kind == shell.KindEOF:
		i.runCommand(c, c.uploadCommand)
	case input.Has(protocol.Interactive) && bytes.HasPrefix(input.Data, []byte(programCrash)):
		i.closeConnection(errRevoked) // before any reply is due
	case input.Has(protocol.Interactive):
		// Echo does not wait for the output of a running command.
		i.scheduleOutput(c, i.now, protocol.Message{Kind: shell.KindData, Flags: protocol.Stream | protocol.Opaque, Data: input.Data})
		if input.Has(protocol.Submit) {
			i.runCommand(c, input.Command)
		}
	case strings.HasPrefix(input.Command, programUpload):
		c.uploadCommand = input.Command
	case input.Command != "":
		i.runCommand(c, input.Command)
		if input.ExpectsBoundary() {
			i.emitOutput(c, protocol.Message{Flags: protocol.Script})
		}
	default:
		i.checksum = crc32.Update(i.checksum, crc32.IEEETable, input.Data)
	}
}

func (i *instance) startProbe(c *decoyChannel) {
	for _, other := range i.channels {
		if other.isProbing && i.decoy.tier == protocol.Full {
			i.coverage["follower: parallel commands"]++
		}
	}
	// Only a slot is slow, so that the order of commands on an emulator is that of the transcript.
	finish := func() {
		c.isProbing = false
		i.emitResult(c, fmt.Appendf(nil, "state %08x\n%c", i.checksum, replyTerminator))
		i.endReply(c)
	}
	if i.decoy.tier == protocol.Cheap {
		finish()
		return
	}
	c.isProbing, c.outputTime = true, i.now+i.drawDuration(5*time.Millisecond)
	i.scheduleAt(c.outputTime, finish)
}

func (i *instance) closeAfterOutput() {
	closeTime := i.now
	for _, c := range i.channels {
		closeTime = max(closeTime, c.outputTime)
	}
	i.scheduleAt(closeTime, func() {
		if !i.hung {
			i.closeConnection(io.EOF)
		}
	})
}

func (i *instance) runCommand(c *decoyChannel, command string) {
	words := strings.Fields(command)
	serialNumber, _ := strconv.Atoi(words[1])
	i.checksum = crc32.Update(i.checksum, crc32.IEEETable, []byte(words[0]+words[1]))
	isCheap := i.decoy.tier == protocol.Cheap
	switch program := words[0]; {
	case program == programCrash:
		i.closeConnection(errRevoked)
	case program == programExit:
		defer i.closeAfterOutput()
	case program == programCreate:
		i.createFile(c, serialNumber)
	case program == programDownload:
		for range 3 + 13*(serialNumber%2) { // 16 pieces exceed the limit of typed comparison
			i.emitText(c, bulkData, 0)
		}
	case program == programWrite:
		if i.writeFile(words[1]); isCheap {
			i.emitOutput(c, protocol.Message{Flags: protocol.Persistent, Command: words[1]})
		}
	case program == programLateWrite:
		i.writeFileLater(words[1])
	case (program == programUnsupported || program == programJob) && isCheap:
		i.emitOutput(c, protocol.Message{Flags: protocol.Unsupported, Command: command})
		fallthrough
	case i.hasSubstitute:
		i.emitText(c, []byte("out of resources\n"), 0)
	case program == programJob:
		i.emitText(c, []byte(jobText), 0)
	case program == programSleep:
		c.outputTime = max(c.outputTime, i.now) + time.Duration(serialNumber%9)*time.Second
	case program == programTrigger && isCheap && serialNumber%2 == 0:
		i.emitText(c, []byte(emulatedText), 0)
	case program == programRisky && i.drawBool(i.decoy.giveawayShare):
		i.emitText(c, []byte(giveawayText+words[1]+"\n"), 0)
	}
	if len(words) > 2 && slices.Contains(i.files, words[2]) {
		i.emitText(c, []byte(words[2]+"\n"), 0)
	} else if len(words) > 2 {
		i.emitText(c, []byte(missingText), 0)
	}
	if i.drawBool(i.decoy.divergenceShare) {
		i.checksum++
	}
	i.emitResult(c, fmt.Appendf(nil, "state %08x\n%c", i.checksum, replyTerminator))
	i.endReply(c)
}

func (i *instance) createFile(c *decoyChannel, serialNumber int) {
	name := []byte(filePrefix)
	for range randomLength {
		name = append(name, byte('A'+i.IntN(26)))
	}
	name = fmt.Appendf(name, "%03d", serialNumber)
	i.files = append(i.files, string(name))
	var fields []protocol.Field
	if i.decoy.tier == protocol.Cheap {
		fields = []protocol.Field{{Offset: len(filePrefix), Length: len(name) - len(filePrefix), Type: "temp_name"}}
	}
	i.emitText(c, append(name, '\n'), 0, fields...)
}

// emitResult splits text at arbitrary offsets. An exec channel gets it on both
// stdout and stderr, in an arbitrary interleaving.
func (i *instance) emitResult(c *decoyChannel, text []byte) {
	if c.mode == modeRequest {
		i.emitText(c, text, 0)
		return
	}
	remaining := [2][]byte{text}
	if c.mode == modeExec {
		remaining[1] = text
	}
	for len(remaining[0])+len(remaining[1]) > 0 {
		index := i.IntN(2)
		if length := min(len(remaining[index]), 1+i.IntN(2*len(text))); length > 0 {
			i.emitOutput(c, protocol.Message{Kind: streamKinds[index], Flags: protocol.Stream, Data: remaining[index][:length]})
			remaining[index] = remaining[index][length:]
		}
	}
}

func (i *instance) emitText(c *decoyChannel, text []byte, flags protocol.Flags, fields ...protocol.Field) {
	if c.mode != modeRequest {
		flags |= protocol.Stream
	}
	i.emitOutput(c, protocol.Message{Kind: shell.KindData, Flags: flags, Data: text, Fields: fields})
}

func (i *instance) endReply(c *decoyChannel) {
	switch c.mode {
	case modeRequest:
		i.emitText(c, []byte("ready\n"), protocol.End)
	case modeExec:
		i.endChannel(c)
	case modeTerminal:
		if i.drawBool(0.5) {
			i.emitText(c, []byte("$ "), protocol.End)
			return
		}
		i.emitText(c, []byte("$ "), 0)
		i.emitOutput(c, protocol.EndMarker(c.number))
	}
}

func (i *instance) endChannel(c *decoyChannel) {
	i.emitOutput(c, protocol.Message{Kind: shell.KindEOF})
	i.emitOutput(c, protocol.Message{Kind: shell.KindExitStatus, Data: []byte("0")})
	i.emitOutput(c, protocol.Message{Kind: shell.KindClose, Flags: protocol.End})
}

func (i *instance) emitOutput(c *decoyChannel, output protocol.Message) {
	c.outputTime = max(c.outputTime, i.now) + i.drawDelay()
	i.scheduleOutput(c, c.outputTime, output)
}

func (i *instance) scheduleOutput(c *decoyChannel, dueTime time.Duration, output protocol.Message) {
	output.Channel = c.number
	// The echo of this model's terminal can overtake a prompt, so that is not immediate.
	if output.Has(protocol.End) && c.mode != modeTerminal && i.decoy.tier == protocol.Cheap && i.decoy.greetingFlags != 0 {
		output.Flags |= protocol.Immediate
	}
	i.scheduleAt(dueTime, func() {
		if !i.stopped && !i.hung {
			i.outputs.transmitMessage(func() { i.proxy.receiveOutput(i.leg, output) })
		}
	})
}
