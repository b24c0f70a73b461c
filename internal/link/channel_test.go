package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

// newUnconnectedLeg returns leg 1 of a client that sends nothing, and whose
// interactive lane holds received.
func newUnconnectedLeg(t testing.TB, request OpenRequest, received []byte, seed uint64) *Leg {
	sockets := laneStreams{newStream(newBufferConn(received, seed)), newStream(newBufferConn(nil, 0))}
	client := &Client{Control: newControl(context.Background(), false, 0, sockets), legs: map[uint64]*Leg{}}
	request.channelID = 1
	leg := client.newLeg(request)
	leg.state = legOpen
	testenv.RequireNoError(t, client.addLeg(leg))
	return leg
}

func (l *Leg) getLane(index int) *lane { return &l.client.connection.Load().lanes[index] }

func (l *Leg) injectMessage(sequence uint32) {
	frame := Frame{Type: frameMessage, Payload: protocol.AppendMessage(nil, protocol.Message{})}
	l.receiveFrame(l.client.connection.Load(), laneFrame{Frame: frame, channelHeader: channelHeader{id: l.id, sequence: sequence}}, nil)
}

// decodeLane returns the messages of leg 1 in encoded, and why the lane ended.
func decodeLane(t testing.TB, encoded []byte, seed uint64) ([]protocol.Message, error) {
	leg := newUnconnectedLeg(t, OpenRequest{}, encoded, seed)
	cause := leg.client.connection.Load().receiveFrames(interactiveLane, leg.client.dispatchFrame)
	leg.abort(cause)
	messages, _ := readAll(leg)
	return messages, cause
}

func encodeSamples(t testing.TB) []byte {
	leg := newUnconnectedLeg(t, OpenRequest{}, nil, 0)
	testenv.RequireNoError(t, leg.Write(sampleMessages...))
	return *leg.getLane(interactiveLane).stream.queued
}

func TestAnySplitOrRepetitionGivesTheSameMessages(t *testing.T) {
	encoded := bytes.Repeat(encodeSamples(t), 2)
	for seed := range uint64(300) {
		if messages, err := decodeLane(t, encoded, seed); !errors.Is(err, io.EOF) || !reflect.DeepEqual(messages, sampleMessages) {
			t.Fatalf("seed %d: read %d messages and error %v", seed, len(messages), err)
		}
	}
}

func TestOversizedFrameIsRefusedFromItsHeader(t *testing.T) {
	_, err := decodeLane(t, []byte{0xff, 0xff, 0xff, 0xff, byte(frameMessage)}, 0)
	requireErrorText(t, err, "4294967295 exceeds")
}

func FuzzReceiveFrames(f *testing.F) {
	f.Add(encodeSamples(f), uint64(1))
	f.Fuzz(func(t *testing.T, encoded []byte, seed uint64) {
		messages, _ := decodeLane(t, encoded, seed)
		for _, message := range messages {
			if !bytes.Contains(encoded, protocol.AppendMessage(nil, message)) {
				t.Fatalf("the decoded message %+v is not in the input", message)
			}
		}
	})
}

func TestMessagesKeepTheirOrderAcrossLanes(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, p *testPath) {
		client := p.startClient(t)
		for _, request := range []OpenRequest{{}, {Detachable: true}, {Speculative: true}} {
			leg := openLeg(t, client, request)
			random, inputs := rand.New(rand.NewPCG(1, 2)), make([]protocol.Message, 100)
			for index := range inputs {
				inputs[index].Data = bytes.Repeat([]byte{byte(index)}, 1<<random.IntN(21))
			}
			var writer sync.WaitGroup
			writer.Go(func() { _ = leg.Write(inputs...) })
			for index, input := range inputs {
				if output, err := leg.Read(); err != nil || !bytes.Equal(output.Data, input.Data) {
					t.Fatalf("output %d differs from its input, error %v", index, err)
				}
			}
			writer.Wait()
		}
	})
}

func TestABlockedSessionDoesNotStallAnother(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, p *testPath) {
		client := p.startClient(t)
		blocked, healthy := openLeg(t, client, OpenRequest{Decoy: "block"}), openLeg(t, client, OpenRequest{})
		bulk := protocol.Message{Data: make([]byte, windowSize)}
		for sentSize := 0; blocked.TryWrite(bulk); sentSize += len(bulk.Data) {
			if sentSize > 4*windowSize {
				t.Fatalf("a blocked session accepted %d bytes", sentSize)
			}
			testenv.RequireNoError(t, checkEcho(healthy, strings.Repeat("x", minBulkSize)))
		}
		testenv.RequireNoError(t, checkEcho(healthy, "id"))
		testenv.RequireNoError(t, checkEcho(healthy, strings.Repeat("x", windowSize)))
	})
}

func TestReadableCallbackRunsOnceForAFrameOrAClose(t *testing.T) {
	leg, callCount := newUnconnectedLeg(t, OpenRequest{Replaceable: true}, nil, 0), 0
	requireState := func(expectedCallCount int, expectsRegistration bool) {
		t.Helper()
		if isRegistered := leg.NotifyReadable(func() { callCount++ }); callCount != expectedCallCount || isRegistered != expectsRegistration {
			t.Fatalf("%d calls and registration %t, expected %d and %t", callCount, isRegistered, expectedCallCount, expectsRegistration)
		}
	}
	requireState(0, true)
	leg.injectMessage(0)
	leg.injectMessage(1)
	for range 2 {
		requireState(1, false)
		_, err := leg.Read()
		testenv.RequireNoError(t, err)
	}
	requireState(1, true)
	testenv.RequireNoError(t, leg.Close())
	requireState(2, false)
}

func TestAPeerThatIgnoresTheWindowLosesItsLeg(t *testing.T) {
	for name, getSequence := range map[string]func(index uint32) uint32{
		"in order":    func(index uint32) uint32 { return index },
		"after a gap": func(index uint32) uint32 { return index + 1 },
		"duplicates":  func(uint32) uint32 { return 0 },
	} {
		leg := newUnconnectedLeg(t, OpenRequest{}, nil, 0)
		for index := range uint32(wasteLimit / frameOverhead) {
			leg.injectMessage(getSequence(index))
		}
		if !errors.Is(leg.err, errFlood) {
			t.Errorf("%s: error is %v, expected %v", name, leg.err, errFlood)
		}
	}
}

func TestAShortcutReachesOnlyItsOwnLegs(t *testing.T) {
	leg := newUnconnectedLeg(t, OpenRequest{}, nil, 0)
	for _, id := range []uint64{leg.id, controlID} {
		for _, frameType := range []FrameType{frameMessage, frameReset} {
			leg.client.dispatchFrame(&connection{isShortcut: true}, laneFrame{Frame: Frame{Type: frameType}, channelHeader: channelHeader{id: id}}, nil)
		}
	}
	if leg.err != nil || len(leg.queue)+len(leg.client.channel.queue) > 0 {
		t.Error("a frame from another host's shortcut was accepted")
	}
}

func TestUploadsToEmulatorsShareFlushes(t *testing.T) {
	upload := protocol.Message{Data: make([]byte, minBulkSize)}
	longCommand, command := protocol.Message{Flags: protocol.Submit, Data: upload.Data}, protocol.Message{Flags: protocol.Submit}
	emulator := OpenRequest{Replaceable: true}
	for name, c := range map[string]struct {
		request       OpenRequest
		idleTime      time.Duration
		inputs        []protocol.Message
		expectedDelay time.Duration
	}{
		"busy lane":               {emulator, time.Millisecond, []protocol.Message{upload}, uploadSpacing - time.Millisecond},
		"idle lane":               {emulator, uploadSpacing, []protocol.Message{upload}, 0},
		"long command":            {emulator, 0, []protocol.Message{longCommand}, 0},
		"command after an upload": {emulator, 0, []protocol.Message{upload, command}, 0},
		"full machine":            {OpenRequest{}, 0, []protocol.Message{upload}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			leg := newUnconnectedLeg(t, c.request, nil, 0)
			leg.getLane(bulkLane).stopFlushTimer()
			time.Sleep(c.idleTime)
			startTime := time.Now()
			testenv.RequireNoError(t, leg.Write(c.inputs...))
			<-leg.getLane(bulkLane).wakeup
			if delay := time.Since(startTime); delay != c.expectedDelay {
				t.Errorf("%s: flushed after %s, expected %s", name, delay, c.expectedDelay)
			}
		})
	}
}

func TestOnlyFramesThatNobodyAwaitsAreDeferred(t *testing.T) {
	command, upload := protocol.Message{Flags: protocol.Submit}, protocol.Message{Data: make([]byte, minBulkSize)}
	follower, voter := OpenRequest{Speculative: true}, OpenRequest{Speculative: true, Replaceable: true}
	for name, c := range map[string]struct {
		request       OpenRequest
		idleTime      time.Duration
		act           func(*Leg)
		laneIndex     int
		expectedDelay time.Duration
	}{
		"idle follower":      {follower, commandIdleTime, func(l *Leg) { l.TryWrite(command) }, interactiveLane, deferralDelay},
		"mirrored upload":    {follower, bulkIdleTime, func(l *Leg) { l.TryWrite(upload) }, bulkLane, deferralDelay},
		"replay in lockstep": {follower, 0, func(l *Leg) { l.TryWrite(command) }, interactiveLane, 0},
		"claimed follower":   {follower, bulkIdleTime, func(l *Leg) { l.TryWrite(upload); l.Claim(nil) }, bulkLane, 0},
		"voter":              {voter, time.Hour, func(l *Leg) { l.TryWrite(command) }, interactiveLane, 0},
		"primary":            {OpenRequest{}, time.Hour, func(l *Leg) { l.TryWrite(command) }, interactiveLane, 0},
		"close":              {voter, 0, func(l *Leg) { l.Close() }, interactiveLane, cleanupDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			leg := newUnconnectedLeg(t, c.request, nil, 0)
			leg.injectMessage(0)
			_, err := leg.Read()
			testenv.RequireNoError(t, err)
			time.Sleep(c.idleTime)
			startTime := time.Now()
			c.act(leg)
			<-leg.getLane(c.laneIndex).wakeup
			if delay := time.Since(startTime); delay != c.expectedDelay {
				t.Errorf("%s: flushed after %s, expected %s", name, delay, c.expectedDelay)
			}
		})
	}
}
