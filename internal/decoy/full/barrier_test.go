package full

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func TestBarrierFollowsTheSilentWriteOfABusyProgram(t *testing.T) {
	client := logIn(t, startMachine(t, Options{}), "root")
	client.startChannel(shell.Setup{}, shell.KindExec, "for ((i = 0; i < 30000; i++)); do :; done; echo $i > /tmp/f; sleep 600")
	testenv.RequireNoError(t, client.conn.Write(protocol.NewBarrier()))
	output, err := client.conn.Read()
	if output.Kind != protocol.KindBarrier {
		t.Fatalf("the output is %+v (%v), expected a barrier", output, err)
	}
	client.expectOutput("cat /tmp/f", "30000\n")
}
