package ssh

import (
	"fmt"

	"decoysplice/internal/base/snapshot"
)

func init() { snapshot.Register(&serverConn{}) }

// SetFrozen implements protocol.Freezer.
func (c *serverConn) SetFrozen(isFrozen bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFrozen = isFrozen
	c.changed.Broadcast()
}

// PrepareSnapshot implements snapshot.Preparer.
func (c *serverConn) PrepareSnapshot(encode func()) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil || c.exchange != nil || c.hasPendingWork || c.isWriting || c.isFlushScheduled || len(c.unwritten) > 0 {
		c.scheduleFlush()
		return fmt.Errorf("%w: SSH key exchange, host key proof or write", snapshot.ErrBusy)
	}
	encode()
	return nil
}

// RestoreSnapshot implements snapshot.Restorer.
func (c *serverConn) RestoreSnapshot() error {
	c.changed.L, c.refillOutput, c.isFrozen = &c.mutex, c.sendBacklogs, false
	return nil
}
