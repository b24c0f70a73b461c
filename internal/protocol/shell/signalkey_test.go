package shell

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/protocol"
)

// echoDelay is how long keyRecorder takes to echo "a" or Enter.
const echoDelay = 100 * time.Millisecond

// keyRecorder is a decoy connection that prints a prompt promptDelay after each Ctrl-C, unless that is 0.
type keyRecorder struct {
	outputQueue
	promptDelay time.Duration
	startTime   time.Time
	// writes holds "milliseconds:keys" for each message.
	writes []string
}

func (r *keyRecorder) Write(inputs ...protocol.Message) error {
	for _, input := range inputs {
		if input.Kind == KindResize {
			r.writes = append(r.writes, fmt.Sprintf("%d:resize", time.Since(r.startTime).Milliseconds()))
			time.AfterFunc(echoDelay, func() { r.printText("\r") })
		}
		if input.Kind == KindData {
			r.writes = append(r.writes, fmt.Sprintf("%d:%s", time.Since(r.startTime).Milliseconds(), input.Data))
		}
		if echo := map[string]string{"a": "a", "\r": "\r\n" + acceptMark}[string(input.Data)]; echo != "" {
			time.AfterFunc(echoDelay, func() { r.printText(echo) })
		}
		if r.promptDelay > 0 && strings.Contains(string(input.Data), "\x03") {
			time.AfterFunc(r.promptDelay, r.printPrompt)
		}
	}
	return nil
}

func (r *keyRecorder) printPrompt() { r.printText(promptMark + "a@b:~# ") }

func (r *keyRecorder) printText(text string) {
	r.outputQueue <- protocol.Message{Kind: KindData, Flags: protocol.Stream, Data: []byte(text)}
}

// buildHeldInterruptWrites returns the expected writes of keyCount Ctrl-C whose prompts take 1 ms.
func buildHeldInterruptWrites(keyCount int) string {
	var writes []string
	for index := range keyCount {
		writes = append(writes, fmt.Sprintf("%d:\x03", 20+21*min(index, 63)+3*max(index-63, 0)))
	}
	return strings.Join(writes, "|")
}

func TestSignalKeysArePaced(t *testing.T) {
	// "|" separates messages.
	cases := map[string]struct {
		promptDelay      time.Duration
		inputs, expected string
	}{
		"no signal key":      {0, "a|\r|b", "0:a|0:\r|0:b"},
		"keys around Ctrl-C": {300 * time.Millisecond, "a\x03b|\r", "0:a|150:\x03|450:b|450:\r"},
		"repeated Ctrl-C":    {time.Millisecond, "\x03\x03", "20:\x03|41:\x03"},
		"other signal keys":  {0, "a\x1aa\x1c", "0:a|150:\x1a|150:a|300:\x1c"},
		"many signal keys":   {0, "a\x1aa\x1ca\x1aa\x1ca\x1aa\x1c|a\x1c", "0:a|150:\x1a|150:a|300:\x1c|300:a|450:\x1a|450:a|600:\x1c|600:a\x1aa\x1c|600:a\x1c"},
		"raw mode":           {0, "b\x1cb\x1cb\x1a|b\x1c", "0:b|1000:\x1c|1000:b\x1cb\x1a|1000:b\x1c"},
		"held Ctrl-C":        {time.Millisecond, strings.Repeat("\x03", 400), buildHeldInterruptWrites(400)},
		"killed program":     {100 * time.Millisecond, "\r|\x03|\x03", "0:\r|150:\x03|270:\x03"},
		"ignored Ctrl-C":     {0, "\x03a\x03b|c\x03", "20:\x03|1020:a\x03b|1020:c\x03"},
		"binary data":        {0, "\r|a\x03b|c\x03|\x1ad\x03", "0:\r|150:a\x03b|400:c\x03|400:\x1ad\x03"},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				recorder := &keyRecorder{outputQueue: make(outputQueue, 1), promptDelay: test.promptDelay, startTime: time.Now()}
				conn := DelimitTerminals(recorder)
				defer conn.Close()
				go func() {
					for err := error(nil); err == nil; {
						_, err = conn.Read()
					}
				}()
				_ = conn.Write(protocol.Message{Kind: KindSetup, Data: []byte(`{"terminal":{}}`)}, protocol.Message{Kind: KindShell})
				recorder.printPrompt()
				synctest.Wait()
				var inputs []protocol.Message
				for keys := range strings.SplitSeq(test.inputs, "|") {
					input := protocol.Message{Kind: KindData, Flags: protocol.Interactive, Data: []byte(keys)}
					if keys == "\r" {
						input.Flags |= protocol.Submit
					}
					inputs = append(inputs, input)
				}
				err := conn.Write(inputs...)
				if actual := strings.Join(recorder.writes, "|"); err != nil || actual != test.expected {
					t.Errorf("the writes are %q with error %v, expected %q", actual, err, test.expected)
				}
				time.Sleep(echoDelay + test.promptDelay) // The last prompt precedes Close, in simulated time.
				synctest.Wait()
			})
		})
	}
}
