package decoyhost

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/filelock"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/visit"
)

// newStoringHandler serves the decoy "full", whose slots are Modbus devices.
func newStoringHandler(t *testing.T) *agentHandler {
	machine, err := full.New(full.Options{Protocols: []string{"modbus"}, Adapters: adapters.New(nil)})
	testenv.RequireNoError(t, err)
	h := &Host{members: map[string]*member{"full": {machine: machine}}}
	testenv.RequireNoError(t, h.openStore(t.TempDir()))
	t.Cleanup(func() { filelock.Release(h.store.lock) })
	return &agentHandler{ctx: t.Context(), host: h, workers: new(sync.WaitGroup)}
}

func addDeviceSlot(t *testing.T, handler *agentHandler) (*leasedSlot, link.OpenRequest) {
	request := link.OpenRequest{Decoy: "full", SlotID: 1, Returning: true, Binding: protocol.Binding{Protocol: "modbus"}}
	resident, err := handler.host.members["full"].machine.Acquire(t.Context(), request.Binding)
	testenv.RequireNoError(t, err)
	return handler.registerSlot(resident, request), request
}

// endlessSlot writes its snapshot until that fails.
type endlessSlot struct {
	refusingSlot
	started chan struct{}
}

func (s endlessSlot) WriteSnapshot(_ context.Context, _ bool, snapshot io.Writer) (err error) {
	for close(s.started); err == nil; {
		_, err = snapshot.Write(nil)
	}
	return err
}

func TestLoginInterruptsASnapshotAndPreventsTheNext(t *testing.T) {
	handler, resident := newStoringHandler(t), endlessSlot{started: make(chan struct{})}
	request := link.OpenRequest{Decoy: "full", SlotID: 1, Returning: true, Transfer: link.TransferSnapshot}
	slot := handler.registerSlot(resident, request)
	go func() {
		<-resident.started
		_, _ = slot.beginUse(t.Context(), request.Binding) // The snapshots show its effect.
	}()
	for range 2 {
		if _, err := handler.Open(t.Context(), request); !errors.Is(err, link.ErrSlotInUse) {
			t.Fatalf("the snapshot's error is %v, expected %v", err, link.ErrSlotInUse)
		}
		testenv.WaitUntil(t, "the login has the slot", func() bool { return slot.useCount.Load() == 1 })
	}
}

func TestSlotBelowTheOwnersGenerationIsGone(t *testing.T) {
	for _, transfer := range []link.Transfer{"", link.TransferSnapshot} {
		handler := newStoringHandler(t)
		slot, request := addDeviceSlot(t, handler)
		request.Transfer, request.MinGeneration = transfer, slot.generation.Load()+1
		if _, err := handler.Open(t.Context(), request); !errors.Is(err, visit.ErrSlotGone) || slot.lifetime.Err() == nil {
			t.Errorf("the error of transfer %q is %v, expected the release of the slot", transfer, err)
		}
	}
}

func TestDamagedSnapshotRestoresNoSlot(t *testing.T) {
	handler := newStoringHandler(t)
	_, request := addDeviceSlot(t, handler)
	request.Transfer = link.TransferSnapshot
	source, err := handler.Open(t.Context(), request)
	testenv.RequireNoError(t, err)
	defer source.Close()
	_, err = source.Read() // its position
	testenv.RequireNoError(t, err)
	snapshot, err := io.ReadAll(&link.SnapshotReader{ReadChunk: source.Read})
	testenv.RequireNoError(t, err)
	altered := slices.Clone(snapshot)
	altered[len(altered)-1] ^= 1
	request.Transfer, request.Returning = link.TransferRestore, false
	for name, content := range map[string][]byte{"whole": snapshot, "truncated": snapshot[:len(snapshot)-1], "altered": altered, "empty": nil} {
		request.SlotID++
		target, err := handler.Open(t.Context(), request)
		testenv.RequireNoError(t, err)
		_, err = target.Read()
		testenv.RequireNoError(t, errors.Join(err, target.Write(protocol.Message{Data: content, Flags: protocol.End})))
		if _, err = target.Read(); (err == nil) != (name == "whole") || (handler.findSlot(request.SlotID).getResident() != nil) != (err == nil) {
			t.Errorf("the restore of the %s snapshot returned %v", name, err)
		}
		target.Close()
	}
}

// A FIFO stands for a slow disk.
func TestSlowRestoreReportsItsProgress(t *testing.T) {
	t.Parallel()
	slot, request := addDeviceSlot(t, newStoringHandler(t))
	testenv.RequireNoError(t, slot.suspend(false))
	path := slot.archivePath
	archive, err := os.ReadFile(path)
	testenv.RequireNoError(t, errors.Join(err, os.Remove(path), unix.Mkfifo(path, 0o600)))
	if _, err := slot.Open(t.Context(), request.Binding); !errors.Is(err, link.ErrRestoreQueued) {
		t.Fatalf("the error is %v, expected %v", err, link.ErrRestoreQueued)
	}
	testenv.RequireNoError(t, os.WriteFile(path, archive, 0o600))
	<-slot.resumption.Load().done
	conn, err := slot.Open(t.Context(), request.Binding)
	testenv.RequireNoError(t, err)
	conn.Close()
}

func TestRestoresRunInTheOrderOfTheirConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const restoreTime = 1500 * time.Millisecond
		var queue restoreQueue
		var logins sync.WaitGroup
		limit, startTime := getRestoreLimit(), time.Now()
		for index := range 100 * limit {
			logins.Go(func() {
				time.Sleep(time.Duration(index))
				err := link.ErrRestoreQueued
				for errors.Is(err, link.ErrRestoreQueued) {
					err = queue.waitForTurn(t.Context(), startTime.Add(time.Duration(index)))
				}
				if round := int(time.Since(startTime) / restoreTime); err != nil || round != index/limit {
					t.Errorf("restore %d ran in round %d with the error %v, expected round %d", index, round, err, index/limit)
					return
				}
				time.Sleep(restoreTime + time.Millisecond)
				queue.finishRestore()
			})
		}
		logins.Wait()
	})
}

func TestStuckRestoresReportNoProgressAndSpeculationYields(t *testing.T) {
	handler := newStoringHandler(t)
	synctest.Test(t, func(t *testing.T) {
		queue := &handler.host.restores
		for range getRestoreLimit() {
			testenv.RequireNoError(t, queue.waitForTurn(t.Context(), time.Now()))
		}
		time.AfterFunc(progressInterval/2, func() {
			if _, err := handler.Open(t.Context(), link.OpenRequest{Decoy: "full", Speculative: true}); !errors.Is(err, errRestoresWaiting) {
				t.Errorf("the error of a speculative open is %v, expected %v", err, errRestoresWaiting)
			}
		})
		if err := queue.waitForTurn(t.Context(), time.Now()); !errors.Is(err, link.ErrHostNotReady) {
			t.Errorf("the error is %v, expected %v", err, link.ErrHostNotReady)
		}
	})
}

// movingSlot starts its own suspension during a probe, and fails the probe if that closes it.
type movingSlot struct {
	refusingSlot
	suspend  func()
	isClosed atomic.Bool
}

func (s *movingSlot) Probe(context.Context) error {
	if s.suspend(); s.isClosed.Load() {
		return os.ErrClosed
	}
	return nil
}

func (*movingSlot) Save(_ context.Context, store decoy.StoreFunc) error {
	return store(func(io.Writer) error { return nil })
}

func (s *movingSlot) Close() error {
	s.isClosed.Store(true)
	return nil
}

func TestSuspensionDuringAProbeKeepsTheSlot(t *testing.T) {
	handler, resident := newStoringHandler(t), new(movingSlot)
	request := link.OpenRequest{Decoy: "full", SlotID: 1, Returning: true}
	slot := handler.registerSlot(resident, request)
	resident.suspend = func() {
		if slot.suspendableSlot.mutex.TryLock() { // Otherwise a suspension waits.
			slot.suspendableSlot.mutex.Unlock()
			testenv.RequireNoError(t, slot.suspend(false))
		}
	}
	if _, err := handler.Open(t.Context(), request); errors.Is(err, visit.ErrSlotGone) || slot.lifetime.Err() != nil {
		t.Errorf("the error is %v, expected the slot to remain", err)
	}
}
