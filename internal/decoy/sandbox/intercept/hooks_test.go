package intercept

import (
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
)

// The guest opens a netlink socket for control.Dial, and serves the hook's request after that.
func TestNetlinkSocketIsOpenedWhileAHookWaitsForTheGuest(t *testing.T) {
	var h Handler
	var hasNetwork, hasSocket atomic.Bool
	h.SetHooks(Hooks{
		PrepareNetwork: func() { hasNetwork.Store(true) },
		UpdateProcesses: func() {
			go func() {
				h.decideCall(notification{Number: unix.SYS_SOCKET, Arguments: [6]uint64{unix.AF_NETLINK}}, nil)
				hasSocket.Store(true)
			}()
			testenv.WaitUntil(t, "the guest has its socket", hasSocket.Load)
		},
	})
	if h.updateProcesses(); !hasNetwork.Load() {
		t.Error("the socket was opened before PrepareNetwork")
	}
}

// Adding an interface waits for a lock of the whole machine.
func TestAuditSocketAddsNoInterface(t *testing.T) {
	var h Handler
	h.SetHooks(Hooks{PrepareNetwork: func() { t.Error("PrepareNetwork has run") }})
	h.decideCall(notification{Number: unix.SYS_SOCKET, Arguments: [6]uint64{unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_AUDIT}}, nil)
}
