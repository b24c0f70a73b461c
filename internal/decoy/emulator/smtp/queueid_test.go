package smtp

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

func TestQueueIDHasTheLearnedLength(t *testing.T) {
	for length := 7; length <= 16; length++ {
		learned := "250 2.0.0 Ok: queued as " + strings.Repeat("A", length)
		for bootTime := range int64(300) {
			s := &session{
				emulator: &emulator{templates: map[string]string{"data_end": replaceQueueID(learned)}},
				binding:  protocol.Binding{BootTime: time.Unix(1_700_000_000+bootTime, 0)},
			}
			if reply := s.renderReply(answer{class: "data_end"}); len(reply.Data) != len(learned+"\r\n") || len(reply.Fields) != 1 {
				t.Fatalf("the reply is %q, expected an id of %d digits", reply.Data, length)
			}
		}
	}
}
