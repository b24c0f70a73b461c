package intercept

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol"
)

// SetKernel makes uname(2) show kernel. A call of NoteHostname must follow.
func (h *Handler) SetKernel(kernel protocol.Kernel) {
	var actual unix.Utsname
	_ = unix.Uname(&actual) // fails only for an invalid address
	shown := actual
	if shown.Release, shown.Version = encodeField(kernel.Release), encodeField(kernel.Version); shown == actual {
		h.systemName.Store(nil)
		return
	}
	shown.Domainname = encodeField("(none)")
	h.systemName.Store(&shown)
}

// GetShownKernel returns the zero value while uname(2) shows the real kernel.
func (h *Handler) GetShownKernel() (kernel protocol.Kernel) {
	if name := h.systemName.Load(); name != nil {
		kernel.Release, kernel.Version = unix.ByteSliceToString(name.Release[:]), unix.ByteSliceToString(name.Version[:])
	}
	return kernel
}

// NoteHostname must follow each change of the sandbox's host name.
func (h *Handler) NoteHostname(name string) {
	if previous := h.systemName.Load(); previous != nil {
		next := *previous
		next.Nodename = encodeField(name)
		h.systemName.Store(&next)
	}
}

func encodeField(text string) (field [65]byte) {
	copy(field[:len(field)-1], text)
	return field
}

func (h *Handler) reportSystemName(caller *process, arguments [6]uint64) response {
	name := h.systemName.Load()
	if name == nil {
		return continueResponse
	}
	caller.writeMemory(int64(arguments[0]), unsafe.Slice((*byte)(unsafe.Pointer(name)), unsafe.Sizeof(*name)))
	return response{}
}

func (h *Handler) reportSystemInfo(caller *process, arguments [6]uint64) response {
	info, isAnswered := h.DescribeSystem()
	if !isAnswered {
		return continueResponse
	}
	if !caller.writeMemory(int64(arguments[0]), unsafe.Slice((*byte)(unsafe.Pointer(&info)), unsafe.Sizeof(info))) {
		return newErrorResponse(unix.EFAULT)
	}
	return response{}
}
