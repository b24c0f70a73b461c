package sandbox

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// restartSystemCall makes a stopped tracee repeat a call that the stop has failed with EINTR, such as
// epoll_wait. Its timeout starts again. The call still fails if a signal's handler runs first.
// A server repeats a timed epoll_wait by itself, with the remaining time.
func restartSystemCall(threadID int, isServer bool) {
	// restartUnlessHandled is the kernel's -ERESTARTNOHAND.
	restartUnlessHandled := int64(-514)
	var registers unix.PtraceRegs // The offsets also apply to a 32-bit tracee.
	number, result := readRegister(threadID, unsafe.Offsetof(registers.Orig_rax)), readRegister(threadID, unsafe.Offsetof(registers.Rax))
	isTimedWait := (number == unix.SYS_EPOLL_WAIT || number == unix.SYS_EPOLL_PWAIT) && readRegister(threadID, unsafe.Offsetof(registers.R10)) > 0
	if number >= 0 && result == -int32(unix.EINTR) && (!isServer || !isTimedWait) {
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

// userBuffer is a struct iovec in a tracee.
type userBuffer struct{ Address, Size uint64 }

// partialTransfer is a blocking call that a stop has ended after some of its bytes. Its methods need a stopped tracee,
// and ignore that it may have been killed.
type partialTransfer struct {
	threadID int
	// registers are those with which the call returns. Rax counts the transferred bytes.
	registers unix.PtraceRegs
	buffers   []userBuffer
	// number and flags are those of the call that transfers one buffer.
	number, flags uint64
}

// findPartialTransfer returns nil unless the stopped tracee is returning from such a call.
func findPartialTransfer(threadID int) *partialTransfer {
	const codeSegment64 = 0x33
	t := &partialTransfer{threadID: threadID, number: unix.SYS_WRITE}
	r := &t.registers
	if unix.PtraceGetRegs(threadID, r) != nil || r.Cs != codeSegment64 || int64(r.Rax) <= 0 {
		return nil
	}
	switch r.Orig_rax {
	case unix.SYS_WRITE:
		t.buffers = []userBuffer{{r.Rsi, r.Rdx}}
	case unix.SYS_WRITEV:
		t.buffers = t.readBuffers(r.Rsi, r.Rdx)
	case unix.SYS_SENDTO, unix.SYS_RECVFROM:
		t.buffers, t.flags = []userBuffer{{r.Rsi, r.Rdx}}, r.R10
	case unix.SYS_SENDMSG, unix.SYS_RECVMSG:
		// msg_iov and msg_iovlen have the layout of a buffer.
		for _, vector := range t.readBuffers(r.Rsi+uint64(unsafe.Offsetof(unix.Msghdr{}.Iov)), 1) {
			t.buffers, t.flags = t.readBuffers(vector.Address, vector.Size), r.Rdx
		}
	}
	if t.getNextBuffer().Size == 0 || t.flags&(unix.MSG_DONTWAIT|unix.MSG_PEEK|unix.MSG_OOB) != 0 {
		return nil
	}
	descriptor := int(int32(r.Rdi))
	file, err := os.Stat(fmt.Sprint("/proc/", threadID, "/fd/", descriptor))
	switch {
	case err != nil || file.Mode().IsRegular() || !isBlocking(threadID, descriptor):
		return nil
	case r.Orig_rax == unix.SYS_RECVFROM || r.Orig_rax == unix.SYS_RECVMSG:
		if t.number = unix.SYS_RECVFROM; t.flags&unix.MSG_WAITALL == 0 || !isStreamSocket(threadID, descriptor) {
			return nil
		}
	case file.Mode().Type() == os.ModeSocket: // A call that has sent anything raises no SIGPIPE.
		t.number, t.flags = unix.SYS_SENDTO, t.flags|unix.MSG_NOSIGNAL
	}
	return t
}

func isBlocking(threadID, descriptor int) bool {
	flags, err := strconv.ParseUint(readProcFields(fmt.Sprint(threadID, "/fdinfo/", descriptor))["flags"], 8, 64)
	return err == nil && flags&unix.O_NONBLOCK == 0
}

// isStreamSocket tells the sockets on which MSG_WAITALL has an effect.
func isStreamSocket(threadID, descriptor int) bool {
	var name [32]byte
	size, _ := unix.Getxattr(fmt.Sprint("/proc/", threadID, "/fd/", descriptor), "system.sockprotoname", name[:])
	return slices.Contains([]string{"TCP", "TCPv6", "UNIX-STREAM"}, strings.TrimSuffix(string(name[:max(size, 0)]), "\x00"))
}

// readBuffers returns nil for an array that cannot be read.
func (t *partialTransfer) readBuffers(address, count uint64) []userBuffer {
	const maxCount = 1024 // UIO_MAXIOV
	buffers := make([]userBuffer, min(count, maxCount))
	encoded := make([]byte, binary.Size(buffers))
	if _, err := unix.PtracePeekData(t.threadID, uintptr(address), encoded); err != nil {
		return nil
	}
	_, _ = binary.Decode(encoded, binary.NativeEndian, buffers) // The sizes are equal.
	return buffers
}

// getNextBuffer returns the rest of the first buffer that has not been transferred whole, or the zero value.
func (t *partialTransfer) getNextBuffer() userBuffer {
	const maxCount = math.MaxInt32 &^ 0xfff // MAX_RW_COUNT
	skippedSize := t.registers.Rax
	for _, buffer := range t.buffers {
		if skippedSize < buffer.Size {
			return userBuffer{buffer.Address + skippedSize, min(buffer.Size-skippedSize, maxCount-min(t.registers.Rax, maxCount))}
		}
		skippedSize -= buffer.Size
	}
	return userBuffer{}
}

// prepareNextCall makes the tracee transfer its next buffer once it resumes.
func (t *partialTransfer) prepareNextCall() {
	const instructionSize = 2 // that of SYSCALL
	next, buffer := t.registers, t.getNextBuffer()
	next.Rip, next.Rax = next.Rip-instructionSize, t.number
	next.Rsi, next.Rdx, next.R10, next.R8, next.R9 = buffer.Address, buffer.Size, t.flags, 0, 0
	_ = unix.PtraceSetRegs(t.threadID, &next)
}

// addResult follows that call. An interrupted one is incomplete, and the stop for its signal comes next.
func (t *partialTransfer) addResult() (isComplete bool) {
	const restartAfterSignal = -512 // -ERESTARTSYS
	result := readRegister(t.threadID, unsafe.Offsetof(t.registers.Rax))
	if result <= 0 {
		return result != restartAfterSignal && result != -int32(unix.EINTR)
	}
	t.registers.Rax += uint64(result)
	return t.getNextBuffer().Size == 0
}

// returnCount makes the tracee return from its own call, with all bytes that have been transferred.
func (t *partialTransfer) returnCount() { _ = unix.PtraceSetRegs(t.threadID, &t.registers) }
