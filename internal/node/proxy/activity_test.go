package proxy

import (
	"net"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/dataplane/splice"
)

func TestIdleTimeOfASplicedSessionIsNotThatOfItsSocket(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testenv.RequireNoError(t, err)
	defer listener.Close()
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	testenv.RequireNoError(t, err)
	defer socket.Close()
	c, r := &connection{tcp: socket}, &relay{}
	c.relay.Store(r)
	r.splice.joined.Store(&splice.Splice{}) // Its DataTime is the zero time.
	if idleTime := c.measureIdleTime(); idleTime < 100*24*time.Hour {
		t.Errorf("the idle time is %s, expected the time since the splice's DataTime", idleTime)
	}
}
