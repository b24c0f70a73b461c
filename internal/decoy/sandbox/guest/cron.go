package guest

import (
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

const cronUnit = "cron.service"

var cronPaths = []string{"var/spool/cron/crontabs", "etc/crontab", "etc/cron.d", "etc/cron.hourly", "etc/cron.daily", "etc/cron.weekly", "etc/cron.monthly"}

// cronState delays the real cron until the sandbox has a job of its own. Before
// that, the image's jobs would take PIDs from a replay.
type cronState struct {
	isStarted bool
	// pidDescriptor is valid while isStarted is set.
	pidDescriptor int
	checkTime     time.Time
	// initialTable is /etc/crontab after the boot.
	initialTable string
}

// startCronIfNeeded returns the timeout until its next check, which precedes each minute.
func (g *guest) startCronIfNeeded() time.Duration {
	const startupTime = 2 * time.Second
	now := time.Now()
	if !now.Before(g.cron.checkTime) {
		if g.baseline.paths == nil || g.isShutDown || !g.hasCronJobs() || isUnitStopped(cronUnit) {
			g.cron.stopDaemon()
		} else if !g.cron.isStarted {
			g.cron.isStarted = g.cron.startDaemon(false) == nil
		}
		g.cron.checkTime = now.Add(startupTime).Truncate(time.Minute).Add(time.Minute - startupTime)
	}
	return g.cron.checkTime.Sub(now)
}

// hasCronJobs ignores removed files, and a copy of the image's table.
func (g *guest) hasCronJobs() bool {
	getType := func(path string) uint32 {
		status := unix.Stat_t{Mode: unix.S_IFCHR} // a missing file counts as a whiteout
		_ = unix.Fstatat(g.root.upper, path, &status, unix.AT_SYMLINK_NOFOLLOW)
		return status.Mode & unix.S_IFMT
	}
	return slices.ContainsFunc(cronPaths, func(path string) bool {
		if fileType := getType(path); fileType != unix.S_IFDIR {
			return fileType != unix.S_IFCHR && readUntrusted("/"+path) != g.cron.initialTable
		}
		descriptor, err := unix.Openat(g.root.upper, path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			return true
		}
		directory := os.NewFile(uintptr(descriptor), path)
		defer directory.Close()
		names, err := directory.Readdirnames(0)
		return err != nil || slices.ContainsFunc(names, func(name string) bool { return getType(path+"/"+name) != unix.S_IFCHR })
	})
}

func (c *cronState) stopDaemon() {
	if c.isStarted {
		_ = unix.PidfdSendSignal(c.pidDescriptor, unix.SIGKILL, nil, 0) // it may have exited
		unix.Close(c.pidDescriptor)
	}
	c.isStarted = false
}

func (c *cronState) startDaemon(runsRebootJobs bool) error {
	script := "exec /usr/sbin/cron -f"
	if runsRebootJobs {
		_ = unix.Unlink("/run/crond.reboot") // it is usually absent
	} else {
		script = ": >>/run/crond.reboot; " + script
	}
	pid, err := startSystemScript(script)
	if err == nil {
		c.pidDescriptor, _ = unix.PidfdOpen(pid, 0) // without it, the daemon runs until the sandbox ends
	}
	return err
}

// startSystemScript starts a script that belongs to no session.
var systemEnvironment = []string{"PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"}

func startSystemScript(script string, arguments ...string) (pid int, err error) {
	return startWithoutStreams(control.Shell, append([]string{"bash", "-c", script, "bash"}, arguments...), systemEnvironment, &syscall.SysProcAttr{Setsid: true})
}

func startWithoutStreams(path string, arguments, environment []string, attributes *syscall.SysProcAttr) (pid int, err error) {
	// The guest's own stdin is its control socket, which no program may inherit.
	null, err := unix.Open("/dev/null", unix.O_RDWR|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(null)
	return forkExec(path, arguments, &syscall.ProcAttr{
		Dir:   "/",
		Files: slices.Repeat([]uintptr{uintptr(null)}, 3),
		Env:   environment,
		Sys:   attributes,
	})
}
