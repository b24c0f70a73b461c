package procfiles

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/protocol"
)

func TestDevicesShowNoDroppedFrames(t *testing.T) {
	const dropsIndex = 4
	v := &view{host: hostmodel.NewHost(protocol.Binding{BootTime: time.Now().Add(-time.Hour)})}
	line := v.formatDevices("  eth0: 180 2 0 2 0 0 0 0 180 2 0 0 0 0 0 0\n", time.Now())
	if actual := strings.Fields(line)[dropsIndex]; actual != "0" {
		t.Errorf("the line %q has %s dropped frames, expected 0", line, actual)
	}
}
