package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/decoy/sandbox/image"
	"decoysplice/internal/decoy/vm"
	"decoysplice/internal/protocol"
)

// guestProtocol is what the lab's guests serve.
const guestProtocol = "ssh"

func (o Options) replacesFullMachines(protocolName string) bool {
	return o.Attachment.replacesDecoys(protocol.Full, protocolName) || protocolName == guestProtocol && o.VMCount+o.WholeVMCount > 0
}

// addGuests starts with those that have slots, from which a persona is learned faster.
func (p *planner) addGuests() {
	for index := range p.options.VMCount + p.options.WholeVMCount {
		member := config.Decoy{Name: formatName("vm", index), Tier: protocol.Full, Persona: personaName, Protocols: []string{guestProtocol}}
		settings := config.VM{Whole: index >= p.options.VMCount, StartTimeout: p.options.StartTimeout}
		settings.QEMU = new(settings.GetGuestSize())
		if !settings.Whole {
			member.SessionLimit = p.options.FullSessionLimit
		}
		p.addDecoyHost(config.DecoyHost{Name: member.Name, Port: decoyPort, Real: p.options.Real, VM: &settings, Decoys: []config.Decoy{member}}, nil)
	}
}

// prepareGuests runs outside the lab, which has no route to Debian's mirrors.
func prepareGuests(ctx context.Context) error {
	if err := vm.CheckQEMU(); err != nil {
		return explainPermissionError(err)
	}
	_, err := image.PrepareBoot(ctx, "", "")
	return err
}

// openGuestProcess returns a pidfd of the QEMU that the agent runs for node.
func (s *supervisor) openGuestProcess(node Node) (int, error) {
	agent, _ := s.deployment.FindNode(node.Agent)
	content, err := os.ReadFile(vm.GetPIDPath(agent.Directory, node.Name))
	if err != nil {
		return 0, fmt.Errorf("the guest is not running: %w", err)
	}
	pid, err := strconv.Atoi(string(content))
	if err != nil {
		return 0, err
	}
	return unix.PidfdOpen(pid, 0)
}

// getGuestPID returns the value of node.PID.
func (s *supervisor) getGuestPID(node Node) int {
	pidfd, err := s.openGuestProcess(node)
	if err != nil {
		return 0
	}
	defer unix.Close(pidfd)
	pid, _ := s.table.readOuterPID(pidfd)
	return max(pid, 0) // a process that has exited has -1
}

func (s *supervisor) applyGuestAction(action Action, node Node) error {
	signals := map[Action]unix.Signal{actionKill: unix.SIGKILL, actionRestart: unix.SIGKILL, actionPause: unix.SIGSTOP, actionResume: unix.SIGCONT}
	if signals[action] == 0 {
		return errors.New("a guest takes only kill, pause, resume and restart")
	}
	pidfd, err := s.openGuestProcess(node)
	if err != nil {
		return err
	}
	defer unix.Close(pidfd)
	return unix.PidfdSendSignal(pidfd, signals[action], nil, 0)
}
