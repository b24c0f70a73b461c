package hostmodel

// A slot's synthetic daemons have PIDs in [FirstDaemonPID, DaemonPIDLimit).
const (
	FirstDaemonPID = 200
	DaemonPIDLimit = 700
)

// DeriveCronPID returns the PID of cron. Each other daemon is at a constant distance from it.
func (h Host) DeriveCronPID() int { return int(h.DeriveNumber("cron PID", 460, 640)) }
