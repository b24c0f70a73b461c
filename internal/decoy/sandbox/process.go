package sandbox

import (
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

var errGuestExited = errors.New("process 1 of the sandbox has exited")

// process is a program that the guest was asked to start.
type process struct {
	id uint64
	// exit receives one value, unless the sandbox ends first.
	exit chan control.Exit
}

// processTable holds the processes of a sandbox whose exit has not been reported.
type processTable struct {
	lastID  atomic.Uint64
	running sync.Map // process.id to *process
}

func (s *Sandbox) startMonitoring() {
	if isMonitored := s.hasStartedProcess.Swap(true); !isMonitored {
		limitMonitor.addSandbox(s)
	}
}

// startProcess sets request.ProcessID, and does not wait for the guest.
func (s *Sandbox) startProcess(request *control.Start, stdio [3]int, otherDescriptors ...int) (*process, error) {
	s.startMonitoring()
	s.group.SetNice(0) // until the next scan
	child := &process{id: s.processes.lastID.Add(1), exit: make(chan control.Exit, 1)}
	request.ProcessID = child.id
	s.processes.running.Store(child.id, child)
	err := s.control.post(request, append(stdio[:], otherDescriptors...)...)
	if errors.Is(err, unix.EMSGSIZE) {
		s.processes.reportExit(control.Exit{ProcessID: child.id, StartError: unix.E2BIG})
	} else if err != nil {
		s.processes.running.Delete(child.id)
		return nil, err
	}
	return child, nil
}

func (t *processTable) reportExit(exit control.Exit) {
	if child, ok := t.running.LoadAndDelete(exit.ProcessID); ok {
		child.(*process).exit <- exit
	}
}

// receiveExits returns and closes pipe when the guest has exited.
func (t *processTable) receiveExits(pipe *os.File) {
	defer pipe.Close()
	var record control.ExitRecord
	for {
		if _, err := io.ReadFull(pipe, record[:]); err != nil {
			return
		}
		t.reportExit(record.Decode())
	}
}
