package postgres

import (
	"slices"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/wire"
)

type recordingTLSConn struct {
	wire.TLSConn
	writeSizes []int
}

func (c *recordingTLSConn) Write(data []byte) (int, error) {
	c.writeSizes = append(c.writeSizes, len(data))
	return len(data), nil
}

func TestTLSRecordsHaveAtMostTheSizeOfTheServersBuffer(t *testing.T) {
	transport := &recordingTLSConn{}
	conn := &attackerConn{transport: transport}
	testenv.RequireNoError(t, conn.Write(protocol.Message{Kind: KindFrame, Data: make([]byte, 20000)}))
	if expected := []int{8192, 8192, 3616}; !slices.Equal(transport.writeSizes, expected) {
		t.Errorf("the writes have the sizes %v, expected %v", transport.writeSizes, expected)
	}
}
