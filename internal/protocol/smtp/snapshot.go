package smtp

import "decoysplice/internal/base/snapshot"

func init() { snapshot.Register(&attackerConn{}, new(terminatorScanner), new(chunkScanner)) }

// RestoreSnapshot implements snapshot.Restorer.
func (c *attackerConn) RestoreSnapshot() error {
	c.closed, c.replyWritten = make(chan struct{}), make(chan struct{}, 1)
	return nil
}
