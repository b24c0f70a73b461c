package guest

import (
	"os"

	"golang.org/x/sys/unix"
)

// OOMScore is the oom_score_adj of a guest. Its programs have programOOMScore, so that the
// kernel kills them first: the guest's exit would destroy the sandbox's files.
const OOMScore, programOOMScore = "500", "1000"

// oomScoreFile is opened before the guest stops being dumpable.
var oomScoreFile = -1

func openOOMScore() (err error) {
	oomScoreFile, err = unix.Open("/proc/self/oom_score_adj", unix.O_WRONLY|unix.O_CLOEXEC, 0)
	return os.NewSyscallError("open oom_score_adj", err)
}

// setOOMScore fails only for a value below OOMScore. A child inherits the value.
func setOOMScore(score string) { _, _ = unix.Pwrite(oomScoreFile, []byte(score), 0) }
