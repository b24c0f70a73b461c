// Package intercept answers the seccomp notifications of a sandbox, from outside
// it. It adjusts what a few programs see, makes a few harmless calls that the
// sandbox's root lacks the capability for, and notes the calls that forbid a reset.
package intercept

import (
	"bytes"
	"context"
	"net/netip"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/hardware"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

type (
	notification = control.Notification
	response     = control.Response
)

// continueResponse lets the kernel run the call.
var continueResponse = response{Flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}

// Hooks are the actions of a Handler on its sandbox. Each is optional.
type Hooks struct {
	// PrepareNetwork runs once, before the first program that may inspect the network
	// configuration, and PrepareProcesses before the first that may inspect processes.
	PrepareNetwork, PrepareProcesses func()
	// PrepareListeners runs once, before the first program that may use or list a port. Like PrepareNetwork, it must not wait for the guest.
	PrepareListeners func()
	// PrepareConnection runs before a program connects to a TCP destination, or else before clientName opens a Unix socket without flags.
	// Its calls are concurrent, and can follow SetHooks.
	PrepareConnection func(clientName string, destination netip.AddrPort)
	// UpdateProcesses runs whenever systemctl lists /proc, as it does after it has started or stopped a unit.
	UpdateProcesses func()
	SetHostname     func(name string) error
	ReadKernelLog   func() string
	// PrepareDestination runs before a program connects or sends to destination. Its calls are concurrent, and can follow SetHooks.
	PrepareDestination func(transport byte, destination netip.AddrPort)
}

// Handler serves one sandbox. The zero value is ready for use, and is safe for
// concurrent use.
type Handler struct {
	// RootHostID is the host's id for the sandbox's root, or -1. It is set before Start.
	RootHostID int
	// IDs is the sandbox's mapping of user ids. It is set before Start.
	IDs control.Launch
	// DescribeSystem answers sysinfo(2), unless it leaves that to the kernel. It is set before Start.
	DescribeSystem func() (info unix.Sysinfo_t, isAnswered bool)

	isListening, hasLastingState, hasMessageQueues atomic.Bool

	// systemName is nil while uname(2) needs no change.
	systemName     atomic.Pointer[unix.Utsname]
	machine        atomic.Pointer[hardware.Machine]
	timeCorrection atomic.Pointer[TimeCorrection]
	hiddenUsage    atomic.Pointer[DiskUsage]

	mappings, splices fileList

	destinationStart sync.Once
	destinationCalls *rate.Limiter

	namesMutex sync.Mutex
	tempNames  *shell.TempNames // nil before Bind

	// hookMutex is held while a hook runs. A hook may wait for the guest, which may
	// wait for a notification, so the listener's goroutine never takes it.
	hookMutex sync.Mutex
	// networkMutex replaces hookMutex for PrepareNetwork, which never waits for the
	// guest: the guest opens sockets too. It is taken after hookMutex.
	networkMutex sync.Mutex
	hooks        Hooks
}

// Bind restarts the temporary names for the session of binding.
func (h *Handler) Bind(binding protocol.Binding) {
	h.namesMutex.Lock()
	defer h.namesMutex.Unlock()
	h.tempNames = shell.NewTempNames(binding)
}

// SetHooks waits for a running hook.
func (h *Handler) SetHooks(hooks Hooks) {
	h.hookMutex.Lock()
	defer h.hookMutex.Unlock()
	h.networkMutex.Lock()
	defer h.networkMutex.Unlock()
	h.hooks = hooks
}

// HasLastingState reports whether the sandbox may have kernel state that outlives its
// processes and files: network state, IPC objects or synthetic processes.
func (h *Handler) HasLastingState() bool { return h.hasLastingState.Load() || !h.isListening.Load() }

// HasMessageQueues reports whether a program has opened a POSIX message queue.
func (h *Handler) HasMessageQueues() bool { return h.hasMessageQueues.Load() }

const processTools = "fuser|killall|lsof|netstat|pidof|pstree|service|ss|systemctl"

var (
	// processReference matches a command that may name a daemon without listing /proc.
	processReference = regexp.MustCompile(`/proc/?($|[\s;&|$*\[]|[2-9]|1\d)|\b(` + processTools + `)\b|\bkill( -\w+)? \d{3}\b`)
	// Each of its matches has one of processWords, whose search is far faster.
	processWords = strings.Split("/proc|kill|"+processTools, "|")
)

// InspectInput runs the hooks for a command or an uploaded script that may read the
// files of /proc or /sys that they create, because intercepting every open would be too slow.
func (h *Handler) InspectInput(input protocol.Message) {
	h.inspectCommand(input.Command)
	const maxHeaderSize = 64 // that of an SFTP write or of scp's file record
	if input.Command == "" && bytes.Contains(input.Data[:min(len(input.Data), maxHeaderSize)], []byte("#!/")) {
		h.inspectCommand(string(input.Data))
	}
}

func (h *Handler) inspectCommand(command string) {
	hasWord := func(word string) bool { return strings.Contains(command, word) }
	if slices.ContainsFunc([]string{"/net", "netstat", "route", "arp"}, hasWord) {
		h.runOnce(&h.networkMutex, &h.hooks.PrepareNetwork)
		h.PrepareListeners()
	}
	if slices.ContainsFunc(processWords, hasWord) && processReference.MatchString(command) {
		h.PrepareProcesses()
	}
}

// PrepareGuestSocket precedes a request for which the guest opens sockets, since its calls are not intercepted.
func (h *Handler) PrepareGuestSocket() {
	h.hasLastingState.Store(true)
	h.runOnce(&h.networkMutex, &h.hooks.PrepareNetwork)
	h.PrepareListeners()
}

// PrepareListeners runs the hook of that name, unless it has run.
func (h *Handler) PrepareListeners() { h.runOnce(&h.networkMutex, &h.hooks.PrepareListeners) }

// PrepareProcesses runs the hook of that name, unless it has run.
func (h *Handler) PrepareProcesses() { h.runOnce(&h.hookMutex, &h.hooks.PrepareProcesses) }

func (h *Handler) runOnce(mutex *sync.Mutex, hook *func()) {
	mutex.Lock()
	defer mutex.Unlock()
	if *hook != nil {
		h.hasLastingState.Store(true)
		(*hook)()
		*hook = nil
	}
}

func (h *Handler) updateProcesses() {
	h.hookMutex.Lock()
	defer h.hookMutex.Unlock()
	if h.hooks.UpdateProcesses != nil {
		h.hasLastingState.Store(true)
		h.hooks.UpdateProcesses()
	}
}

// Start answers the notifications of descriptor, and closes it when ctx ends.
func (h *Handler) Start(ctx context.Context, descriptor int) error {
	if err := unix.SetNonblock(descriptor, true); err != nil {
		unix.Close(descriptor)
		return os.NewSyscallError("fcntl", err)
	}
	// Since Linux 6.6, this wakes the handler on the caller's CPU and the reverse.
	_ = unix.IoctlSetInt(descriptor, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	listener := os.NewFile(uintptr(descriptor), "seccomp listener")
	context.AfterFunc(ctx, func() { listener.Close() })
	h.isListening.Store(true)
	go h.serveListener(listener)
	return nil
}

// serveListener tolerates POLLERR, which the kernel reports if a signal interrupts its
// wait for the listener's lock.
func (h *Handler) serveListener(listener *os.File) {
	raw, err := listener.SyscallConn()
	for err == nil {
		_ = raw.Read(func(descriptor uintptr) (isDone bool) {
			for waitForNotification(descriptor, 0) {
				h.answerNotification(raw, descriptor)
			}
			return false
		})
		// After POLLERR, Go's poller refuses the descriptor until its next event.
		err = raw.Control(func(descriptor uintptr) {
			const timeoutMilliseconds = 100
			if waitForNotification(descriptor, timeoutMilliseconds) {
				h.answerNotification(raw, descriptor)
			}
		})
	}
}

// waitForNotification is needed because receiving one ignores O_NONBLOCK.
func waitForNotification(listener uintptr, timeoutMilliseconds int) bool {
	entries := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
	for {
		if _, err := unix.Poll(entries, timeoutMilliseconds); err != unix.EINTR && entries[0].Revents != unix.POLLERR {
			return entries[0].Revents&unix.POLLIN != 0
		}
	}
}

func (h *Handler) answerNotification(raw syscall.RawConn, listener uintptr) {
	var call notification
	if !control.CallListener(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, &call) {
		return
	}
	answer := func() {
		result := h.decideCall(call, func() (isPending bool) {
			_ = raw.Control(func(listener uintptr) {
				isPending = control.CallListener(listener, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, &call.ID)
			})
			return isPending
		})
		result.ID = call.ID
		_ = raw.Control(func(listener uintptr) { control.CallListener(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, &result) }) // fails once the sandbox has ended
	}
	switch call.Number {
	case unix.SYS_MMAP, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_UNAME, unix.SYS_SCHED_GETAFFINITY, unix.SYS_SYSINFO, unix.SYS_GETRANDOM, control.ReadlinkNumber:
		answer() // Each shell or interpreter makes such a call, which runs no hook.
	default:
		go answer() // It lasts while a thread of the sandbox waits, so the process limit bounds the goroutines.
	}
}

// decideCall never lets syslog continue, which would read the host's kernel log.
func (h *Handler) decideCall(call notification, isPending func() bool) response {
	switch call.Number {
	case unix.SYS_MMAP:
		h.mappings.addFile(call.PID, int32(call.Arguments[4]))
		return continueResponse
	case unix.SYS_SENDFILE:
		h.splices.addFile(call.PID, int32(call.Arguments[0]))
		return continueResponse
	case unix.SYS_SPLICE:
		h.splices.addFile(call.PID, int32(call.Arguments[2]))
		return continueResponse
	case unix.SYS_SOCKET, unix.SYS_SOCKETPAIR:
		if call.Arguments[0] == unix.AF_UNIX {
			break
		}
		h.hasLastingState.Store(true)
		h.PrepareListeners()
		// ifconfig and route send their ioctl requests through a UDP socket without flags.
		// PAM and the account tools open an audit socket, which shows no interface.
		if family := call.Arguments[0]; family == unix.AF_NETLINK && call.Arguments[2] != unix.NETLINK_AUDIT || family == unix.AF_INET && call.Arguments[1] == unix.SOCK_DGRAM {
			h.runOnce(&h.networkMutex, &h.hooks.PrepareNetwork)
		}
		return continueResponse
	case unix.SYS_MQ_OPEN, unix.SYS_MSGGET, unix.SYS_SEMGET, unix.SYS_SHMGET:
		h.hasMessageQueues.CompareAndSwap(false, call.Number == unix.SYS_MQ_OPEN)
		h.hasLastingState.Store(true)
		return continueResponse
	case unix.SYS_CONNECT, unix.SYS_SENDTO:
		h.delayDestination()
	}
	caller, err := openProcess(call.PID)
	if err == nil {
		defer caller.close()
	}
	// A call that is still pending proves that no process of the host has reused the PID.
	isAccessible := err == nil && isPending()
	switch {
	case call.Number == unix.SYS_SYSLOG && (!isAccessible || caller.getUserID() != h.RootHostID):
		return newErrorResponse(unix.EPERM)
	case !isAccessible:
	case call.Number == unix.SYS_SYSLOG:
		return h.readKernelLog(caller, call.Arguments)
	case call.Number == unix.SYS_SCHED_GETAFFINITY:
		return caller.reportAffinity(h.getHardware(), call.Arguments)
	case call.Number == unix.SYS_UNAME:
		h.patchStat(caller)
		return h.reportSystemName(caller, call.Arguments)
	case call.Number == unix.SYS_SYSINFO:
		return h.reportSystemInfo(caller, call.Arguments)
	case call.Number == unix.SYS_GETRANDOM || call.Number == control.ReadlinkNumber:
		h.patchStat(caller)
	case call.Number == unix.SYS_CONNECT || call.Number == unix.SYS_SENDTO:
		h.prepareDestination(caller, call)
	case call.Number == unix.SYS_SOCKET:
		if !caller.isScript() { // A script may be the one that starts the server.
			h.PrepareConnection(caller.getName(), netip.AddrPort{})
		}
	case call.Number == unix.SYS_STATX:
		return h.answerStatx(caller, call.Arguments)
	case call.Number == unix.SYS_STATFS:
		return caller.describeFileSystem(h.getHardware(), h.GetHiddenUsage(), call.Arguments)
	case call.Number == unix.SYS_SETHOSTNAME:
		return h.setHostname(caller, call.Arguments)
	case call.Number == unix.SYS_IOCTL:
		return h.answerInodeFlags(caller, call.Arguments)
	case call.Number == unix.SYS_OPENAT && call.Arguments[2]&unix.O_DIRECTORY != 0:
		// w lists /proc, but shows only the processes of terminals.
		if path.Clean(caller.readPath(call.Arguments[1])) == "/proc" && caller.getName() != "w" {
			h.PrepareProcesses()
			if caller.getName() == "systemctl" {
				h.updateProcesses()
			}
		}
	case caller.getName() != "mktemp":
	case int32(call.Arguments[0]) == unix.AT_FDCWD:
		caller.replaceTempName(int64(call.Arguments[1]), h.fillTempName)
	default:
		caller.replaceTempName(int64(call.Arguments[0]), h.fillTempName)
	}
	return continueResponse
}

func (h *Handler) fillTempName(name []byte) {
	h.namesMutex.Lock()
	defer h.namesMutex.Unlock()
	if h.tempNames != nil {
		h.tempNames.FillName(name)
	}
}
