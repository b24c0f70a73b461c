// Package intercept answers the seccomp notifications of a sandbox, from outside
// it. It adjusts what a few programs do and then lets each call continue, so it
// affects only appearance: isolation does not depend on it.
package intercept

import (
	"context"
	"os"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// notification is struct seccomp_notif.
type notification struct {
	id        uint64
	pid, _    uint32
	number, _ uint32
	_         uint64
	arguments [6]uint64
}

// response is struct seccomp_notif_resp.
type response struct {
	id, _    uint64
	_, flags uint32
}

// Handler serves one sandbox. The zero value is ready for use, and is safe for
// concurrent use.
type Handler struct {
	mutex          sync.Mutex
	tempNames      *shell.TempNames // nil before Bind
	prepareNetwork func()           // nil once it has run
}

// Bind restarts the temporary names for the session of binding.
func (h *Handler) Bind(binding protocol.Binding) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.tempNames = shell.NewTempNames(binding)
}

// SetNetworkHook sets the function that runs once, before the first program
// that may inspect the network configuration. It waits for a running one.
func (h *Handler) SetNetworkHook(prepare func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.prepareNetwork = prepare
}

// InspectCommand runs the network hook for a command that may read /proc/net or
// /sys/class/net, because intercepting every open would be too slow.
func (h *Handler) InspectCommand(command string) {
	if strings.Contains(command, "/net") {
		h.runNetworkHook()
	}
}

func (h *Handler) runNetworkHook() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.prepareNetwork != nil {
		h.prepareNetwork()
		h.prepareNetwork = nil
	}
}

// Start answers the notifications of descriptor, and closes it when ctx ends.
func (h *Handler) Start(ctx context.Context, descriptor int) error {
	if err := unix.SetNonblock(descriptor, true); err != nil {
		unix.Close(descriptor)
		return os.NewSyscallError("fcntl", err)
	}
	listener := os.NewFile(uintptr(descriptor), "seccomp listener")
	context.AfterFunc(ctx, func() { listener.Close() })
	go h.serveListener(listener)
	return nil
}

func (h *Handler) serveListener(listener *os.File) {
	if raw, err := listener.SyscallConn(); err == nil {
		_ = raw.Read(func(descriptor uintptr) (isDone bool) {
			for hasNotification(descriptor) {
				h.answerNotification(descriptor)
			}
			return false
		})
	}
}

// hasNotification is needed because receiving one ignores O_NONBLOCK.
func hasNotification(listener uintptr) bool {
	entries := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
	for {
		if _, err := unix.Poll(entries, 0); err != unix.EINTR {
			return entries[0].Revents&unix.POLLIN != 0
		}
	}
}

// callListener fails only if the notifying call was interrupted or killed.
func callListener[T any](listener, request uintptr, argument *T) (ok bool) {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, request, uintptr(unsafe.Pointer(argument))); errno != unix.EINTR {
			return errno == 0
		}
	}
}

func (h *Handler) answerNotification(listener uintptr) {
	var call notification
	if !callListener(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, &call) {
		return
	}
	defer callListener(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, &response{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE})
	if call.number == unix.SYS_SOCKET {
		h.runNetworkHook()
		return
	}
	caller, err := openProcess(call.pid)
	if err != nil {
		return
	}
	defer caller.close()
	// A call that is still pending proves that no process of the host has reused the PID.
	if !callListener(listener, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, &call.id) {
		return
	}
	switch name := caller.getName(); {
	case name == "mount" && call.number == unix.SYS_PRCTL:
		caller.hideMountInfo()
	case name == "mktemp" && int32(call.arguments[0]) == unix.AT_FDCWD:
		caller.replaceTempName(int64(call.arguments[1]), h.fillTempName)
	case name == "mktemp":
		caller.replaceTempName(int64(call.arguments[0]), h.fillTempName)
	}
}

func (h *Handler) fillTempName(name []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.tempNames != nil {
		h.tempNames.FillName(name)
	}
}
