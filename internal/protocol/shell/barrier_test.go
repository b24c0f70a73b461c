package shell

import (
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/protocol"
)

func TestBarrierWaitsUntilReadlineAcceptsTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const echoDelay = echoTimeout / 2
		queue := make(outputQueue, 2)
		conn := DelimitTerminals(queue)
		defer conn.Close()
		deliverOutput := func(text string) {
			queue <- protocol.Message{Kind: KindData, Flags: protocol.Stream, Data: []byte(text)}
			_, _ = conn.Read()
		}
		_ = conn.Write(protocol.Message{Kind: KindSetup, Data: []byte(`{"terminal":{}}`)}, protocol.Message{Kind: KindShell})
		deliverOutput("a@b:~# ")
		startTime := time.Now()
		time.AfterFunc(echoDelay, func() { deliverOutput("\r\n") })
		_ = conn.Write(protocol.Message{Kind: KindData, Flags: protocol.Interactive | protocol.Submit, Data: []byte("\r")}, protocol.NewBarrier())
		if delay := time.Since(startTime); delay != echoDelay {
			t.Errorf("the barrier was written after %s, expected %s", delay, echoDelay)
		}
		synctest.Wait()
	})
}
