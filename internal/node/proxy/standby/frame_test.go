package standby

import (
	"encoding/binary"
	"net"
	"strings"
	"testing"
)

func TestOversizedFrameIsRefusedBeforeItsBody(t *testing.T) {
	local, remote := net.Pipe()
	defer local.Close()
	go func() {
		defer remote.Close()
		_, _ = remote.Write(binary.LittleEndian.AppendUint32(nil, maxFrameSize+1))
	}()
	if _, err := (&frameConn{Conn: local}).readFrame(); err == nil || !strings.Contains(err.Error(), "expected at most") {
		t.Errorf("the error is %v, expected that of the size", err)
	}
}
