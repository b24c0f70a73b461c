package full

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/shell"
)

func TestBarrierFollowsTheSilentWriteOfABusyProgram(t *testing.T) {
	checkBarrier(t, logIn(t, startMachine(t, Options{}), "root"))
}

func TestRealOpenSSHAnswersBarriers(t *testing.T) {
	machine, binding := startRealMachine(t, "ssh", adapters.New(nil)["ssh"]), newBinding("ssh", "root")
	conn, err := acquireSlot(t, machine, binding).Open(t.Context(), binding)
	testenv.RequireNoError(t, err)
	defer conn.Close()
	if greeting, err := conn.Read(); !greeting.Has(protocol.Emulated) {
		t.Fatalf("the greeting is %+v (%v), expected the flag Emulated", greeting, err)
	}
	checkBarrier(t, &shellClient{t: t, conn: conn})
}

func checkBarrier(t *testing.T, client *shellClient) {
	client.startChannel(shell.Setup{}, shell.KindExec, "for ((i = 0; i < 30000; i++)); do :; done; echo $i > /tmp/f; sleep 600")
	testenv.RequireNoError(t, client.conn.Write(protocol.NewBarrier()))
	output, err := client.conn.Read()
	if output.Kind != protocol.KindBarrier {
		t.Fatalf("the output is %+v (%v), expected a barrier", output, err)
	}
	client.expectOutput("cat /tmp/f", "30000\n")
}
