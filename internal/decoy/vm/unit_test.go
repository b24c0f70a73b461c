package vm

import (
	"os"
	"os/exec"
	"testing"

	"decoysplice/internal/base/testenv"
)

const tracedVariable = "DECOYSPLICE_TEST_IS_TRACED"

func TestAgentsUnitPermitsTheStartOfQEMU(t *testing.T) {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, qemuProgram)
	if os.Getenv(tracedVariable) != "" {
		command := newQEMUCommand()
		defer command.closeFiles()
		command.addArguments("-machine", "pc", "-accel", findSoftwareAccelerator(t.Context()).name, "-S")
		command.addMonitor()
		process, err := command.start("traced")
		testenv.RequireNoError(t, err)
		defer process.kill()
		testenv.RequireNoError(t, process.monitor.Connect())
		return
	}
	const units = "../../../deploy/systemd/"
	trace := testenv.NewUnitTrace(t, units+"decoysplice-agent@.service", units+"decoysplice-.service.d/00-hardening.conf", "../../../examples/vm/agent-qemu.conf")
	command := exec.Command(trace.Prefix[0], append(trace.Prefix[1:], os.Args[0], "-test.run=^"+t.Name()+"$")...)
	command.Env = append(os.Environ(), tracedVariable+"=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if refused := trace.ListRefusedCalls(t); len(refused) > 0 {
		t.Errorf("the agent's unit with agent-qemu.conf refuses %q", refused)
	}
}
