package ssh

import (
	"fmt"
	"slices"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol/ssh/kex"
)

func init() { snapshot.Register(&serverConn{}) }

// PrepareSnapshot implements snapshot.Preparer.
func (c *serverConn) PrepareSnapshot(encode func()) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.err != nil:
		return fmt.Errorf("the SSH connection has ended: %w", c.err)
	case c.isWriting:
		return snapshot.ErrBusy
	}
	encode()
	return nil
}

// RestoreSnapshot implements snapshot.Restorer.
func (c *serverConn) RestoreSnapshot() error {
	c.changed.L, c.refillOutput, c.isRestored = &c.mutex, c.sendBacklogs, true
	if len(c.unwritten) > 0 {
		c.writeBuffer = new([]byte)
	}
	if c.exchange != nil && c.exchange.method.Name != "" {
		return c.exchange.restoreMethod()
	}
	return nil
}

// restoreMethod sets the functions of the negotiated method.
func (x *keyExchange) restoreMethod() error {
	index := slices.IndexFunc(kex.Methods, func(known kex.Method) bool { return known.Name == x.method.Name })
	if index < 0 {
		return fmt.Errorf("unknown key exchange method %q", x.method.Name)
	}
	if x.method = kex.Methods[index]; x.group.Prime != nil {
		x.method.ComputeSecret = x.group.ComputeSecret
	}
	return nil
}
