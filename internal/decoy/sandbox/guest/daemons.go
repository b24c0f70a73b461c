package guest

import (
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// isUnitStopped reads the state that the image's systemctl keeps: a PID, or an empty line after a stop.
func isUnitStopped(unitName string) bool {
	return readUntrusted("/run/systemd/units/"+unitName) == "\n"
}

// removeStoppedDaemons returns the synthetic processes in files whose unit is stopped. It reaps
// their zombies, which also detaches the mounts on their directories.
func (g *guest) removeStoppedDaemons(files []control.File) (stoppedPIDs map[int]bool) {
	stoppedPIDs = map[int]bool{}
	for _, file := range files {
		if name, isCgroup := strings.CutSuffix(file.Path, "/cgroup"); isCgroup && isUnitStopped(path.Base(strings.TrimSpace(file.Content))) {
			pid, _ := strconv.Atoi(name)
			stoppedPIDs[pid] = true
			reapZombie(pid)
		}
	}
	if isUnitStopped(cronUnit) {
		g.cron.stopDaemon()
	}
	return stoppedPIDs
}

func reapZombie(pid int) {
	_, _ = unix.Wait4(pid, nil, unix.WNOHANG|unix.WCLONE, nil) // It fails for a program, or if the zombie is gone.
}

// removeProcesses answers control.RemoveProcesses.
func (g *guest) removeProcesses(request *control.RemoveProcesses) (previousLastPID int) {
	for pid := request.FirstPID; pid <= request.LastPID; pid++ {
		reapZombie(pid)
	}
	previousLastPID = g.kernel.readLastPID()
	g.kernel.setLastPID(request.FirstPID - 2)
	return previousLastPID
}
