package sandbox

import (
	"context"
	"io"
	"net"
	"os"
	"time"

	"decoysplice/internal/decoy/sandbox/control"
)

// EnableRecovery makes the sandbox's files outlive a crash of this process by up to waitTimeout,
// after a ShutDown with exitTimeout. A connection to listener, a SOCK_SEQPACKET socket,
// then makes it an Orphan. A later call, with a nil listener, changes the timeouts.
func (s *Sandbox) EnableRecovery(listener *os.File, exitTimeout, waitTimeout time.Duration) error {
	var descriptors []int
	if listener != nil {
		descriptors = append(descriptors, int(listener.Fd()))
	}
	return s.control.post(&control.SetRecovery{ExitTimeout: int(exitTimeout), WaitTimeout: int(waitTimeout)}, descriptors...)
}

// Orphan is the sandbox of a crashed process. It has been shut down. If this process
// crashes before Close, the sandbox waits for the next one.
type Orphan struct{ control *controlConn }

// NewOrphan takes ownership of socket, a connection to the listener of EnableRecovery.
func NewOrphan(socket *net.UnixConn) *Orphan { return &Orphan{&controlConn{socket: socket}} }

// Save is Sandbox.Save.
func (o *Orphan) Save(ctx context.Context, archive io.Writer) error {
	return o.control.saveFiles(ctx, &control.Save{}, archive)
}

// Close makes the sandbox exit.
func (o *Orphan) Close() {
	_ = o.control.post(&control.SetRecovery{}) // otherwise it exits after its timeout
	o.control.close()
}
