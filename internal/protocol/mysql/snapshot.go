package mysql

import (
	"errors"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol/sqlwire"
)

func init() {
	snapshot.Register(&attackerConn{}, &compressor{}, bufferedSocket{}, &sqlwire.FrameReader{})
}

// RestoreSnapshot implements snapshot.Restorer.
func (c *attackerConn) RestoreSnapshot() error {
	c.unregister = sqlwire.RegisterSession(c.getSessionKey(c.options.ConnectionID), c.host)
	return nil
}

// PrepareSnapshot implements snapshot.Preparer.
func (c *compressor) PrepareSnapshot(encode func()) error {
	if c.content.R != nil {
		return errors.New("the state inside a compressed packet cannot be serialized")
	}
	encode()
	return nil
}
