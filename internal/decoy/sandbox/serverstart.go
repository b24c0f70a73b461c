package sandbox

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox/control"
)

// StartDatabase runs start, whose first child is the server of protocolName. That gets the PID and the start time of its imitation.
func (s *Sandbox) StartDatabase(ctx context.Context, protocolName string, start Command) error {
	firstPID, lastPID := hostmodel.FindDatabasePIDs(protocolName)
	return s.startServer(ctx, firstPID, lastPID, start)
}

// startServer only runs start if firstPID is 0.
func (s *Sandbox) startServer(ctx context.Context, firstPID, lastPID int, start Command) error {
	if firstPID == 0 {
		return s.Run(ctx, start, nil)
	}
	reply, err := s.call(s.ctx, &control.RemoveProcesses{FirstPID: firstPID, LastPID: lastPID}, 0)
	if err != nil {
		return err
	}
	defer func() { _ = s.SetNextPID(reply.PID + 1) }() // It fails only if the guest has exited.
	if err := s.Run(ctx, start, nil); err != nil {
		return err
	}
	s.backdateServer(fmt.Sprint(firstPID))
	return nil
}

// backdateServer covers the file stat of the process serverPID and of its children, since no system call sets a
// start time. Their counters of CPU time then stand still in that file. A cover ends with its process.
func (s *Sandbox) backdateServer(serverPID string) {
	const stateIndex, parentIndex, startTimeIndex = 0, 1, 19 // after the command name
	request := &control.AddProcesses{}
	for _, pid := range s.procDirectory.listPIDs() {
		stat := s.procDirectory.readFile(pid + "/stat")
		fields := strings.Fields(trimCommandName(stat))
		if len(fields) <= startTimeIndex || !slices.Contains([]string{pid, fields[parentIndex]}, serverPID) {
			continue
		}
		fields[stateIndex], fields[startTimeIndex] = "S", fmt.Sprint(int(hostmodel.ServerStartDelay/clockTick))
		content := fmt.Sprintf("%s (%s) %s\n", pid, parseCommandName(stat), strings.Join(fields, " "))
		request.Files = append(request.Files, control.File{Path: control.StatCoverPrefix + pid, Mode: unix.S_IFREG | 0o444, Content: content})
	}
	if _, err := s.call(s.ctx, request, 0); err != nil && s.ctx.Err() == nil {
		slog.Warn("a server of a slot shows the time of its start", "error", err)
	}
}
