package shell

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

func TestReplayWaitsForEachRedrawThatAnInputCouldChange(t *testing.T) {
	// "|" separates messages. The terminal has 15 columns, and the prompt takes 7.
	for name, test := range map[string]struct {
		isReplayed       bool
		inputs, expected string
	}{
		"short line":        {true, "a|a|a|\r", "0:a|0:a|0:a|0:\r"},
		"right edge":        {true, "a|a|a|a|a|a|\r", "0:a|0:a|0:a|0:a|100:a|200:a|200:\r"},
		"no echo":           {true, "bbbbb|b|b", "0:bbbbb|1000:b|1000:b"},
		"new size":          {true, "a|resize|\r", "0:a|100:resize|220:\r"},
		"keys after a size": {true, "resize|a|a", "0:resize|120:a|120:a"},
		"live keys":         {false, "a|a|a|a|a|a|resize|\r", "0:a|0:a|0:a|0:a|0:a|0:a|0:resize|0:\r"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				recorder := &keyRecorder{outputQueue: make(outputQueue, 16), startTime: time.Now()}
				conn := DelimitTerminals(recorder)
				defer conn.Close()
				go func() {
					for err := error(nil); err == nil; {
						_, err = conn.Read()
					}
				}()
				testenv.RequireNoError(t, conn.Write(protocol.Message{Kind: KindSetup, Data: []byte(`{"terminal":{"size":{"columns":15}}}`)}))
				recorder.printPrompt()
				synctest.Wait()
				for keys := range strings.SplitSeq(test.inputs, "|") {
					input := protocol.Message{Kind: KindData, Flags: protocol.Interactive, Data: []byte(keys)}
					switch keys {
					case "\r":
						input.Flags |= protocol.Submit
					case "resize":
						input = protocol.Message{Kind: KindResize, Flags: protocol.Continue, Data: []byte(`{"columns":80}`)}
					}
					if test.isReplayed {
						protocol.SetOriginalTime(&input, time.Second)
					}
					testenv.RequireNoError(t, conn.Write(input))
				}
				if actual := strings.Join(recorder.writes, "|"); actual != test.expected {
					t.Errorf("the writes are %q, expected %q", actual, test.expected)
				}
				time.Sleep(echoDelay) // The last echo needs a reader.
				synctest.Wait()
			})
		})
	}
}
