package proxy

// SharesServer implements protocol.VisitHost.
func (c *connection) SharesServer() bool { return c.sharesMachine() }
