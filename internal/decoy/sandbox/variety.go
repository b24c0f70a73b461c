package sandbox

import (
	"context"

	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/hardware"
	"decoysplice/internal/decoy/sandbox/layout"
	"decoysplice/internal/decoy/statedelta"
	"decoysplice/internal/protocol"
)

// addHardware completes request with what the sandbox does not show yet.
func (s *Sandbox) addHardware(request *control.Bind, binding protocol.Binding) {
	machine := hostmodel.NewHost(binding).DeriveHardware()
	if machine.CPUCount != hardware.Default.CPUCount {
		request.SystemDirectory = machine.GetSystemDirectory()
	}
	if machine != s.machine {
		s.machine, request.Files = machine, append(request.Files, layout.ListHardwareFiles(machine)...)
		s.interceptor.SetHardware(machine)
	}
}

// addInitialFiles creates the users of binding and the files of its role, as an emulator does.
func (s *Sandbox) addInitialFiles(binding protocol.Binding) (err error) {
	if !binding.IsVaried || s.isRestored {
		return nil
	}
	var encoded []byte
	for _, operation := range hostmodel.NewHost(binding).ListInitialOperations(binding.Role, uint32(s.resolveAccount("").UID)) {
		if encoded, err = statedelta.Append(encoded, operation); err != nil {
			return err
		}
	}
	files := sessionState{sandbox: s, ctx: s.ctx, isPosted: true, deltas: control.AppendDelta(nil, encoded, nil)}
	endInterval := s.appliedDeltas.beginInterval()
	err = files.sendBatch()
	go func() { // A claim would wait for Bind, in which the guest may have a low priority.
		defer endInterval()
		_, _ = s.control.call(context.Background(), &control.RaiseLastPID{}) // It fails only if the guest has exited or been reset.
	}()
	return err
}
