package sandbox

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// restartSystemCall makes a stopped tracee repeat a call that the stop has failed with EINTR, such as
// epoll_wait. Its timeout starts again. The call still fails if a signal's handler runs first.
func restartSystemCall(threadID int) {
	// restartUnlessHandled is the kernel's -ERESTARTNOHAND.
	restartUnlessHandled := int64(-514)
	var registers unix.PtraceRegs // The offsets also apply to a 32-bit tracee.
	number, result := readRegister(threadID, unsafe.Offsetof(registers.Orig_rax)), readRegister(threadID, unsafe.Offsetof(registers.Rax))
	if number >= 0 && result == -int32(unix.EINTR) {
		// The thread may have been killed.
		_, _ = unix.PtracePokeUser(threadID, unsafe.Offsetof(registers.Rax), binary.NativeEndian.AppendUint64(nil, uint64(restartUnlessHandled)))
	}
}

// readRegister returns the low half of a register, or 0 if the thread is not stopped.
func readRegister(threadID int, offset uintptr) int32 {
	var value [8]byte
	_, _ = unix.PtracePeekUser(threadID, offset, value[:])
	return int32(binary.NativeEndian.Uint32(value[:]))
}
