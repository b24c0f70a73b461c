package postgres

import "decoysplice/internal/base/snapshot"

func init() { snapshot.Register(&attackerConn{}) }

// RestoreSnapshot implements snapshot.Restorer.
func (c *attackerConn) RestoreSnapshot() error {
	if c.keyData != nil {
		c.registerKey(c.keyData)
	}
	return nil
}
