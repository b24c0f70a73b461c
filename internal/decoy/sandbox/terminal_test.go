package sandbox

import (
	"testing"

	"golang.org/x/sys/unix"
)

func FuzzApplyTerminalModes(f *testing.F) {
	f.Add([]byte("\x03\x00\x00\x00\x08\x35\x00\x00\x00\x01\x80\x00\x00\x96\x00\x00"))
	f.Fuzz(func(t *testing.T, modes []byte) {
		var once unix.Termios
		applyTerminalModes(&once, modes)
		twice := once
		if applyTerminalModes(&twice, modes); twice != once || once.Cflag != 0 {
			t.Fatalf("modes gave %+v, and then %+v", once, twice)
		}
	})
}
