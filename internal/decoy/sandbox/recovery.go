package sandbox

import (
	"context"
	"io"
	"net"
	"os"
	"time"

	"decoysplice/internal/decoy/sandbox/control"
)

// Recovery is what a sandbox does after a crash of this process.
type Recovery struct {
	// Dump runs first, for up to DumpTimeout, unless it has no Script. Intercepted calls fail meanwhile, except for opening a file or a Unix socket.
	Dump        Command
	DumpTimeout time.Duration
	// ExitTimeout is that of the ShutDown that follows. The files then outlive the crash by up to WaitTimeout.
	ExitTimeout, WaitTimeout time.Duration
}

// EnableRecovery sets recovery. After a crash, a connection to listener, a SOCK_SEQPACKET socket,
// makes the sandbox an Orphan. A later call has a nil listener.
func (s *Sandbox) EnableRecovery(listener *os.File, recovery Recovery) error {
	var descriptors []int
	if listener != nil {
		descriptors = append(descriptors, int(listener.Fd()))
	}
	request := &control.SetRecovery{ExitTimeout: int(recovery.ExitTimeout), WaitTimeout: int(recovery.WaitTimeout), DumpTimeout: int(recovery.DumpTimeout)}
	if recovery.Dump.Script != "" {
		request.Dump = *s.buildStart(recovery.Dump)
	}
	return s.control.post(request, descriptors...)
}

// Orphan is the sandbox of a crashed process. It has been shut down. If this process
// crashes before Close, the sandbox waits for the next one.
type Orphan struct{ control *controlConn }

// NewOrphan takes ownership of socket, a connection to the listener of EnableRecovery.
func NewOrphan(socket *net.UnixConn) *Orphan { return &Orphan{&controlConn{socket: socket}} }

// WaitForShutdown returns once the sandbox has ended its programs, and answers requests.
func (o *Orphan) WaitForShutdown(ctx context.Context) error {
	_, err := o.control.call(ctx, &control.RaiseLastPID{})
	return err
}

// Detach leaves the sandbox to the next process.
func (o *Orphan) Detach() { o.control.close() }

// Save is Sandbox.Save.
func (o *Orphan) Save(ctx context.Context, archive io.Writer) error {
	_, err := o.control.saveFiles(ctx, &control.Save{}, archive)
	return err
}

// Close makes the sandbox exit.
func (o *Orphan) Close() {
	_ = o.control.post(&control.SetRecovery{}) // otherwise it exits after its timeout
	o.control.close()
}
