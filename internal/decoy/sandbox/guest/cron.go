package guest

import (
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

var cronPaths = []string{"var/spool/cron/crontabs", "etc/crontab", "etc/cron.d", "etc/cron.hourly", "etc/cron.daily", "etc/cron.weekly", "etc/cron.monthly"}

// cronState delays the real cron until the sandbox has a job of its own. Before
// that, the image's jobs would take PIDs from a replay.
type cronState struct {
	isStarted bool
	checkTime time.Time
}

// startCronIfNeeded returns the timeout until its next check, which precedes each minute.
func (g *guest) startCronIfNeeded() time.Duration {
	const startupTime = 2 * time.Second
	now := time.Now()
	if !now.Before(g.cron.checkTime) {
		if !g.cron.isStarted && g.baseline.paths != nil && slices.ContainsFunc(cronPaths, g.isInUpperLayer) {
			g.cron.isStarted = startCron() == nil
		}
		g.cron.checkTime = now.Add(startupTime).Truncate(time.Minute).Add(time.Minute - startupTime)
	}
	return g.cron.checkTime.Sub(now)
}

func (g *guest) isInUpperLayer(path string) bool {
	return unix.Fstatat(g.root.upper, path, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW) == nil
}

func startCron() error {
	// The guest's own stdin is its control socket, which no program may inherit.
	null, err := unix.Open("/dev/null", unix.O_RDWR|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(null)
	// Without crond.reboot, cron would run the @reboot jobs.
	const script = ": >>/run/crond.reboot; exec /usr/sbin/cron -f"
	_, err = forkExec(control.Shell, []string{"bash", "-c", script}, &syscall.ProcAttr{
		Dir:   "/",
		Files: slices.Repeat([]uintptr{uintptr(null)}, 3),
		Env:   []string{"PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"},
		Sys:   &syscall.SysProcAttr{Setsid: true},
	})
	return err
}
