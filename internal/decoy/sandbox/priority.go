package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// niceIncrement gives background work a tenth of a live session's CPU share. A
// smaller share would prolong its hold on the kernel's mount and network locks.
const niceIncrement = 10

// mayRestorePriority reports whether this process can undo an increment of nice.
var mayRestorePriority = sync.OnceValue(func() bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<unix.CAP_SYS_NICE) != 0 && sets[0].Effective&(1<<unix.CAP_SYS_ADMIN) != 0 && HasIDRanges()
})

// setNice sets the guest's nice value relative to that of this process. The guest
// leads a session, and with autogroups only that group's value counts outside it.
func (s *Sandbox) setNice(increment int) error {
	err := os.WriteFile(s.getProcPath("autogroup"), []byte(strconv.Itoa(increment)), 0)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return errors.Join(err, unix.Setpriority(unix.PRIO_PGRP, s.process.Pid, getOwnNice()+increment))
}

func getOwnNice() int {
	const bias = 20                                       // getpriority returns bias - nice
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // the arguments are valid
	return bias - priority
}

// RestorePriority ends the effect of Options.Background.
func (s *Sandbox) RestorePriority() error {
	if !s.isBackground {
		return nil
	}
	s.SetYielding(false)
	err := s.setNice(0)
	// PostgreSQL's processes leave the guest's process group.
	if err == nil && s.serverHostID != 0 {
		if err = unix.Setpriority(unix.PRIO_USER, s.serverHostID, getOwnNice()); errors.Is(err, unix.ESRCH) {
			err = nil
		}
	}
	if err != nil {
		return fmt.Errorf("restore sandbox priority: %w", err)
	}
	return nil
}
