package guest

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const exitPollInterval = 5 * time.Millisecond

// stalePatterns matches the files that describe running programs.
var stalePatterns = []string{
	"/run/sshd.pid", "/run/crond.pid", "/run/crond.reboot", "/run/systemd/units/*",
	"/run/postgresql/.s.PGSQL.*", "/dev/shm/PostgreSQL.*", "/var/lib/postgresql/*/main/postmaster.pid",
}

func isStale(absolutePath string) bool {
	return slices.ContainsFunc(stalePatterns, func(pattern string) bool {
		isMatch, _ := filepath.Match(pattern, absolutePath) // the pattern is well-formed
		return isMatch
	})
}

func (g *guest) hasPrograms() bool {
	g.reapChildren()
	return !errors.Is(unix.Waitid(unix.P_ALL, 0, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil), unix.ECHILD)
}

// shutDown answers control.ShutDown.
func (g *guest) shutDown(exitTimeout time.Duration) error {
	g.isShutDown = true
	_, _ = unix.Kill(-1, unix.SIGTERM), unix.Kill(-1, unix.SIGCONT) // no program may be running
	for deadline := time.Now().Add(exitTimeout); g.hasPrograms() && time.Now().Before(deadline); {
		time.Sleep(exitPollInterval)
	}
	if err := g.killPrograms(); err != nil {
		return err
	}
	for _, pattern := range stalePatterns {
		names, _ := filepath.Glob(pattern) // the pattern is well-formed
		for _, name := range names {
			_ = unix.Unlink(name) // the visit may have protected it
		}
	}
	return nil
}

// completeReboot answers control.CompleteReboot. The visit may have broken any of its steps.
func (g *guest) completeReboot(bootRecords string) error {
	if file, err := openUntrusted("/run/utmp", unix.O_WRONLY|unix.O_TRUNC); err == nil {
		_, _ = file.WriteString(bootRecords)
		file.Close()
	}
	if name := strings.TrimSpace(readUntrusted("/etc/hostname")); name != "" {
		_ = setHostname(name)
	}
	_ = appendUntrusted("/var/log/wtmp", []byte(bootRecords))
	_ = setFileTime(unix.AT_FDCWD, "/run/systemd/session", g.fileTime) // systemctl shows this time
	if err := enterDirectory(g.root.upper, "."); err != nil {
		return err
	}
	enabledUnits, _ := filepath.Glob("etc/systemd/system/*.target.wants/*.service")
	if err := os.Chdir("/"); err != nil {
		return err
	}
	const script = `for link; do [[ -L /$link ]] && systemctl start "${link##*/}"; done; [[ -x /etc/rc.local ]] && exec /etc/rc.local`
	if len(enabledUnits) > 0 || unix.Access("/etc/rc.local", unix.X_OK) == nil {
		_, _ = startSystemScript(script, enabledUnits...)
	}
	if g.hasCronJobs() {
		g.cron.stopDaemon()
		g.cron.isStarted = g.cron.startDaemon(true) == nil
	}
	return nil
}
