package smtp

import (
	"testing"

	"decoysplice/internal/protocol/protocoltest"
)

// FuzzServe checks that no input panics or hangs the server. The tests of the
// emulator compare its replies with Postfix's.
func FuzzServe(f *testing.F) {
	f.Add("EHLO a\r\nAUTH LOGIN\r\nYQ==\r\nYg==\r\nAUTH PLAIN AGEAYg==\r\nETRN @a\r\nVRFY <a\r\nSTARTTLS\r\n\x16\x03")
	f.Add("MAIL FROM:<\"a\\ b\"@[192.0.2.1]> SIZE=1\r\nRCPT TO:<root> ORCPT=a;b\r\nDATA\r\n..\r\n.\r\nBDAT 2 LAST\r\nab")
	f.Fuzz(func(_ *testing.T, stream string) {
		server := New(protocoltest.Binding)
		server.ErrorDelay = 0
		// A failed TLS handshake is a valid outcome.
		_ = server.Serve(protocoltest.NewSocket([]byte(stream), 1))
	})
}
