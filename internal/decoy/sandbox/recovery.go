package sandbox

import (
	"context"
	"io"
	"net"
	"os"
	"time"

	"decoysplice/internal/decoy/sandbox/control"
)

// EnableRecovery makes the sandbox's files outlive a crash of this process by up to timeout.
// A connection to listener, a SOCK_SEQPACKET socket, then serves one call of RecoverFiles.
func (s *Sandbox) EnableRecovery(listener *os.File, timeout time.Duration) error {
	return s.control.post(&control.EnableRecovery{Timeout: int(timeout)}, int(listener.Fd()))
}

// RecoverFiles is ShutDown for a sandbox of a crashed process. Closing socket ends that sandbox.
func RecoverFiles(ctx context.Context, socket *net.UnixConn, archive io.Writer) error {
	return (&controlConn{socket: socket}).saveFiles(ctx, archive)
}
