package sandbox

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol/shell"
)

// terminal is the master side of a pty.
type terminal struct {
	master *endpoint
	index  int
}

// openTerminal returns a pty configured as request asks, and its slave side.
func (s *session) openTerminal(request shell.Terminal) (*terminal, int, error) {
	reply, err := s.sandbox.call(s.sandbox.ctx, &control.OpenTerminal{UID: s.account.UID}, 2)
	if err != nil {
		return nil, -1, err
	}
	master, slave := reply.Descriptors[0], reply.Descriptors[1]
	settings, err := unix.IoctlGetTermios(master, unix.TCGETS)
	if err == nil {
		applyTerminalModes(settings, request.Modes)
		err = unix.IoctlSetTermios(master, unix.TCSETS, settings)
	}
	if err != nil {
		control.CloseDescriptors(master, slave)
		return nil, -1, fmt.Errorf("configure pty: %w", err)
	}
	t := &terminal{master: &endpoint{descriptor: master}, index: reply.TerminalIndex}
	t.resize(request.Size)
	return t, slave, nil
}

func (t *terminal) getPath() string { return fmt.Sprintf("/dev/pts/%d", t.index) }

func (t *terminal) resize(size shell.Size) {
	t.master.useDescriptor(func(descriptor int) {
		// A pty accepts every size.
		_ = unix.IoctlSetWinsize(descriptor, unix.TIOCSWINSZ, &unix.Winsize{Row: uint16(size.Rows), Col: uint16(size.Columns)})
	})
}

// readPending returns the output that is available without blocking.
func (t *terminal) readPending() []byte {
	const kernelBufferSize = 128 << 10 // an upper bound
	pending := make([]byte, 0, kernelBufferSize)
	t.master.useDescriptor(func(descriptor int) {
		for {
			size, _ := unix.Read(descriptor, pending[len(pending):cap(pending)])
			if size <= 0 {
				return
			}
			pending = pending[:len(pending)+size]
		}
	})
	return pending
}

// applyTerminalModes decodes the modes of RFC 4254, section 8. It skips those
// that a Linux pty lacks or ignores: character size, parity and speed.
func applyTerminalModes(settings *unix.Termios, modes []byte) {
	const entrySize, firstUndefinedOpcode, disabledCharacter = 5, 160, 255
	characters := map[byte]int{
		1: unix.VINTR, 2: unix.VQUIT, 3: unix.VERASE, 4: unix.VKILL, 5: unix.VEOF, 6: unix.VEOL, 7: unix.VEOL2, 8: unix.VSTART,
		9: unix.VSTOP, 10: unix.VSUSP, 12: unix.VREPRINT, 13: unix.VWERASE, 14: unix.VLNEXT, 18: unix.VDISCARD,
	}
	flags := map[*uint32]map[byte]uint32{
		&settings.Iflag: {
			30: unix.IGNPAR, 31: unix.PARMRK, 32: unix.INPCK, 33: unix.ISTRIP, 34: unix.INLCR, 35: unix.IGNCR, 36: unix.ICRNL,
			37: unix.IUCLC, 38: unix.IXON, 39: unix.IXANY, 40: unix.IXOFF, 41: unix.IMAXBEL, 42: unix.IUTF8,
		},
		&settings.Lflag: {
			50: unix.ISIG, 51: unix.ICANON, 52: unix.XCASE, 53: unix.ECHO, 54: unix.ECHOE, 55: unix.ECHOK, 56: unix.ECHONL,
			57: unix.NOFLSH, 58: unix.TOSTOP, 59: unix.IEXTEN, 60: unix.ECHOCTL, 61: unix.ECHOKE, 62: unix.PENDIN,
		},
		&settings.Oflag: {70: unix.OPOST, 71: unix.OLCUC, 72: unix.ONLCR, 73: unix.OCRNL, 74: unix.ONOCR, 75: unix.ONLRET},
	}
	for ; len(modes) >= entrySize && modes[0] != 0 && modes[0] < firstUndefinedOpcode; modes = modes[entrySize:] {
		opcode, value := modes[0], binary.BigEndian.Uint32(modes[1:])
		if index, ok := characters[opcode]; ok {
			settings.Cc[index] = byte(value % disabledCharacter) // Linux disables a character with 0
		}
		for field, bits := range flags {
			if *field &^= bits[opcode]; value != 0 {
				*field |= bits[opcode]
			}
		}
	}
}
