package guest

import (
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// openTerminal answers control.OpenTerminal.
func (g *guest) openTerminal(ownerUID int) (control.Reply, error) {
	const flags = unix.O_RDWR | unix.O_NOCTTY | unix.O_CLOEXEC
	master, err := unix.Open("/dev/pts/ptmx", flags|unix.O_NONBLOCK, 0)
	if err != nil {
		return control.Reply{}, fmt.Errorf("open pty: %w", err)
	}
	index, indexErr := unix.IoctlGetUint32(master, unix.TIOCGPTN)
	unlockErr := unix.IoctlSetPointerInt(master, unix.TIOCSPTLCK, 0)
	slave, err := unix.Open("/dev/pts/"+strconv.Itoa(int(index)), flags, 0)
	if err == nil && ownerUID != 0 && !g.singleID {
		err = unix.Fchown(slave, ownerUID, -1)
	}
	if err := errors.Join(indexErr, unlockErr, err); err != nil {
		control.CloseDescriptors(master, slave)
		return control.Reply{}, fmt.Errorf("configure pty: %w", err)
	}
	return control.Reply{TerminalIndex: int(index), Descriptors: []int{master, slave}}, nil
}
