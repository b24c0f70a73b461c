package doctor

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/decoy/sandbox/image"
	"decoysplice/internal/learn"
	"decoysplice/internal/node/decoyhost"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

// errNoImage skips a check, since only full hosts need the image and its build takes minutes.
var errNoImage = errors.New("this machine has no slot image: on a full host, copy it or run `decoysplice image`")

// slotScript sends its request only after it has seen that the slot has no
// interface but loopback, so even a broken sandbox reaches no real network.
const slotScript = `[ "$(grep -c : /proc/net/dev)" = 1 ] && exec 3<>/dev/tcp/203.0.113.2/80 &&
printf 'GET /doctor HTTP/1.1\r\nHost: example.test\r\n\r\n' >&3 && head -n 1 <&3`

// checkSlot makes an HTTP request as root inside a sandbox.
func checkSlot(ctx context.Context) (string, error) {
	if image.NeedsBuild() {
		return "", errNoImage
	}
	var recorded atomic.Bool
	machine, err := full.New(full.Options{
		Protocols:     []string{"ssh"},
		WarmSlotCount: 1,
		Network:       decoyhost.SlotNetwork{Record: func(event.Egress) { recorded.Store(true) }},
	})
	if err != nil {
		return "", err
	}
	defer machine.Close()
	now := time.Now()
	binding := protocol.Binding{
		Protocol: "ssh", Hostname: "doctor", Login: protocol.Login{User: "root"}, BootTime: now, StartTime: now,
		Source: netip.MustParseAddrPort("198.18.0.1:40000"), Target: netip.MustParseAddrPort("198.51.100.2:22"),
	}
	replies, err := decoy.RunProbe(ctx, learn.NewMachineOpener(ctx, machine), binding,
		protocol.Message{Channel: 1, Kind: shell.KindSetup, Flags: protocol.Continue, Data: []byte("{}")},
		protocol.Message{Channel: 1, Kind: shell.KindExec, Flags: protocol.Submit, Data: []byte(slotScript)})
	if err != nil {
		return "", err
	}
	if reply := string(replies[len(replies)-1]); !strings.HasPrefix(reply, "HTTP/1.1 200") {
		return "", fmt.Errorf("the slot has a link or no sinkhole: its output is %q", reply)
	}
	if !recorded.Load() {
		return "", errors.New("the slot's request was not recorded")
	}
	return "a slot has no link, and its request is sinkholed and recorded", nil
}
