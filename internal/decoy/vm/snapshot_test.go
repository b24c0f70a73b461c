package vm

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"decoysplice/internal/base/testenv"
)

// startFirmware returns a connected process whose guest has only the firmware.
func startFirmware(t *testing.T, command *qemuCommand) *qemuProcess {
	defer command.closeFiles()
	command.addArguments("-machine", "pc", "-accel", findSoftwareAccelerator(t.Context()).name, "-m", "16")
	command.addMonitor()
	process, err := command.start("firmware")
	testenv.RequireNoError(t, err)
	t.Cleanup(process.kill)
	testenv.RequireNoError(t, process.monitor.Connect())
	return process
}

type monitorReply struct {
	Status string
	RAM    map[string]float64
}

func queryMonitor(t *testing.T, process *qemuProcess, command string) monitorReply {
	encoded, err := process.monitor.Run(fmt.Appendf(nil, `{"execute": %q}`, command))
	testenv.RequireNoError(t, err)
	var reply struct{ Return monitorReply }
	testenv.RequireNoError(t, json.Unmarshal(encoded, &reply))
	return reply.Return
}

func TestSnapshotIsOfAStoppedGuestAndResumes(t *testing.T) {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, qemuProgram)
	source, machine := startFirmware(t, newQEMUCommand()), qemuMachine{directory: t.TempDir()}
	snapshot, err := machine.createUnlinkedFile(func(file *os.File) error { return source.migrateGuest(t.Context(), file) })
	testenv.RequireNoError(t, err)
	defer snapshot.Close()
	if counts := queryMonitor(t, source, "query-migrate").RAM; counts["precopy-bytes"] != 0 || counts["downtime-bytes"] == 0 {
		t.Errorf("saved %.0f bytes of the running guest and %.0f of the stopped guest, expected only the latter", counts["precopy-bytes"], counts["downtime-bytes"])
	}

	command := newQEMUCommand()
	command.addSnapshot(snapshot)
	restored, status := startFirmware(t, command), ""
	for status == "" || status == "inmigrate" {
		status = queryMonitor(t, restored, "query-status").Status
	}
	if status != "running" {
		t.Errorf("the restored guest has the status %q, expected running", status)
	}
}
