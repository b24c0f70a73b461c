package link

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

// buildInput returns inputs of all sizes, and so for both lanes.
func buildInput(index int) protocol.Message {
	return protocol.Message{Command: strconv.Itoa(index), Data: bytes.Repeat([]byte{byte(index)}, 1<<(index*7%17))}
}

func checkOutputs(leg *Leg, firstIndex, endIndex int) error {
	for index := firstIndex; index < endIndex; index++ {
		output, err := leg.Read()
		if expected := buildInput(index); err != nil || output.Command != expected.Command || !bytes.Equal(output.Data, expected.Data) {
			return fmt.Errorf("output %d is the echo of input %q (error: %w)", index, output.Command, err)
		}
	}
	return nil
}

func writeInputs(leg *Leg, firstIndex, endIndex int) (err error) {
	for index := firstIndex; index < endIndex && err == nil; index++ {
		err = leg.Write(buildInput(index))
	}
	return err
}

// resetRepeatedly closes sockets on all hops of p until the test ends.
func resetRepeatedly(t *testing.T, p *testPath, clients ...*testClient) {
	if p.forwarder != nil {
		clients = append(clients, p.forwarder.client)
	}
	var resetter sync.WaitGroup
	t.Cleanup(resetter.Wait)
	resetter.Go(func() {
		for delay := 30 * time.Millisecond; sleep.For(t.Context(), rand.N(delay)); delay += time.Millisecond {
			clients[rand.N(len(clients))].closeSockets()
		}
	})
}

func TestEachInputTakesEffectOnceAcrossResets(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, p *testPath) {
		const workerCount, inputCount, minimumDialCount = 4, 100, 40
		client := p.startClient(t)
		resetRepeatedly(t, p, client)
		var workers sync.WaitGroup
		for range workerCount {
			workers.Go(func() {
				for client.dialCount.Load() < minimumDialCount && !t.Failed() {
					leg, err := client.Open(t.Context(), OpenRequest{})
					if err == nil {
						workers.Go(func() { _ = writeInputs(leg, 0, inputCount) })
						err = checkOutputs(leg, 0, inputCount)
						leg.Close()
					}
					if err != nil {
						t.Error(err)
					}
				}
			})
		}
		workers.Wait()
		p.server.waitUntilIdle(t)
	})
}

func TestOnlyAReplaceableLegFailsInAnOutage(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, p *testPath) {
		client := p.startClient(t)
		kept, closed := openLeg(t, client, OpenRequest{}), openLeg(t, client, OpenRequest{})
		replaceable := []*Leg{openLeg(t, client, OpenRequest{Replaceable: true}), openLeg(t, client, OpenRequest{Speculative: true})}
		client.isPartitioned.Store(true)
		client.closeSockets()
		testenv.RequireNoError(t, errors.Join(writeInputs(kept, 0, 3), writeInputs(closed, 0, 2), closed.Close()))
		for _, leg := range replaceable {
			if _, err := leg.Read(); err == nil || errors.Is(err, io.EOF) {
				t.Errorf("a replaceable leg gave the error %v, expected a failure", err)
			}
		}
		client.isPartitioned.Store(false)
		testenv.RequireNoError(t, checkOutputs(kept, 0, 3))
		testenv.WaitUntil(t, "one session is left", func() bool { return p.server.openCount.Load() == 1 })
		if count := p.server.inputCount.Load(); count != 5 {
			t.Errorf("the sessions got %d inputs, expected 5", count)
		}
	})
}

// io.EOF would make a lost decoy look like one that has ended its session.
func TestOutagePastTheGracePeriodFreesTheSessionAndIsNotEOF(t *testing.T) {
	server := startEchoServer(t)
	client := startClientWithGracePeriod(t, server.address, time.Second)
	leg := openLeg(t, client, OpenRequest{})
	client.isPartitioned.Store(true)
	for socket := range client.sockets.Range {
		_ = socket.(*net.TCPConn).CloseWrite() // The end of one lane closes the other.
	}
	_, err := leg.Read()
	if err == nil || errors.Is(err, io.EOF) {
		t.Errorf("an expired leg gave the error %v, expected a failure", err)
	}
	server.waitUntilIdle(t)
	client.isPartitioned.Store(false)
	_, err = client.Open(t.Context(), OpenRequest{})
	if err == nil {
		t.Error("an expired incarnation opened a leg")
	}
}

func TestControlFramesArriveOnceAcrossResets(t *testing.T) {
	p := startPath(t, "direct")
	client := p.startClient(t)
	const frameCount = 1000
	for index := range frameCount {
		client.Send(FrameRelease, index)
		if index%100 == 50 {
			client.closeSockets()
			time.Sleep(redialBackoff.Minimum)
		}
	}
	testenv.WaitUntil(t, "the server has all frames", func() bool { return p.server.releaseCount.Load() == frameCount })
}

func TestLegMovesBetweenClientsWithoutLossOrRepetition(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, p *testPath) {
		clients := []*testClient{p.startClient(t), p.startClient(t)}
		request := OpenRequest{Binding: protocol.Binding{SessionID: "moved", Leg: 2}}
		leg := openLeg(t, clients[0], request)
		resetRepeatedly(t, p, clients...)
		const stepSize, lag = 10, 5
		testenv.RequireNoError(t, writeInputs(leg, 0, lag))
		for index := 0; clients[0].dialCount.Load() < 30; index += stepSize {
			testenv.RequireNoError(t, errors.Join(writeInputs(leg, index+lag, index+lag+stepSize), checkOutputs(leg, index, index+stepSize)))
			position, err := leg.Suspend()
			testenv.RequireNoError(t, errors.Join(err, leg.Close()))
			request.Epoch++
			leg, err = clients[rand.N(2)].Resume(t.Context(), request, position)
			testenv.RequireNoError(t, err)
		}
	})
}

func TestTakeoverFromACheckpointFencesTheOwner(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, p *testPath) {
		first, second := p.startClient(t), p.startClient(t)
		request := OpenRequest{Binding: protocol.Binding{SessionID: "taken"}}
		fenced := openLeg(t, first, request)
		fenced.KeepOutputFrom(2)
		for index := range 6 {
			testenv.RequireNoError(t, errors.Join(writeInputs(fenced, index, index+1), checkOutputs(fenced, index, index+1)))
		}
		request.Epoch = 2
		leg, err := second.Resume(t.Context(), request, Position{OutputCount: 2})
		testenv.RequireNoError(t, err)
		_ = fenced.Write(protocol.Message{Command: "stale"}) // It may not know yet.
		_, err = fenced.Read()
		if !errors.Is(err, ErrFenced) {
			t.Fatalf("error is %v, expected ErrFenced", err)
		}
		fenced.Close()
		for _, request.Epoch = range []uint32{1, 2} {
			_, err = first.Resume(t.Context(), request, Position{OutputCount: 6})
			requireErrorText(t, err, "fenced by the owner with epoch 2")
		}
		testenv.RequireNoError(t, errors.Join(writeInputs(leg, leg.GetInputCount(), 9), checkOutputs(leg, 2, 9)))

		request.Epoch = 3
		_, err = first.Resume(t.Context(), request, Position{OutputCount: 1})
		requireErrorText(t, err, "output 1 is not kept")
		p.server.waitUntilIdle(t)
	})
}

// The owner reads more than the decoy keeps of read messages, and has not committed any of it.
func TestTakeoverGetsAllOutputSinceTheCheckpoint(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, p *testPath) {
		const messageCount = 2
		large := protocol.Message{Data: make([]byte, 600<<10)}
		echoMessages := func(leg *Leg, writeCount, readCount int) {
			for index := range readCount {
				if index < writeCount {
					testenv.RequireNoError(t, leg.Write(large))
				}
				if output, err := leg.Read(); err != nil || len(output.Data) != len(large.Data) {
					t.Fatalf("output %d has %d bytes and the error %v, expected %d bytes", index, len(output.Data), err, len(large.Data))
				}
			}
		}
		request := OpenRequest{Binding: protocol.Binding{SessionID: "taken"}}
		fenced := openLeg(t, p.startClient(t), request)
		defer fenced.Close()
		fenced.KeepOutputFrom(0)
		echoMessages(fenced, messageCount, messageCount)
		// The second write returns once the decoy has read the first, whose header reports the reads.
		testenv.RequireNoError(t, errors.Join(fenced.Write(large), fenced.Write(large)))

		request.Epoch = 2
		leg, err := p.startClient(t).Resume(t.Context(), request, Position{})
		testenv.RequireNoError(t, err)
		defer leg.Close()
		leg.KeepOutputFrom(0)
		echoMessages(leg, 0, messageCount)
		leg.KeepOutputFrom(messageCount) // It opens the decoy's window again.
		echoMessages(leg, 0, 1)
	})
}
