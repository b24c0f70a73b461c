package proxy

import "decoysplice/internal/protocol"

// observeOutput is given each output before the adapter encodes it.
func (c *connection) observeOutput(output protocol.Message, tier protocol.Tier) {
	c.hasFullOutput.Store(tier == protocol.Full)
	if change := protocol.GetHistoryChange(output); change.IsReset && change.Text != "" {
		c.savedHistory.Store(&change.Text)
	}
}

// GetSavedHistory implements protocol.HistoryHost.
func (c *connection) GetSavedHistory() string {
	if history := c.savedHistory.Load(); history != nil {
		return *history
	}
	return ""
}

// IsOnFullMachine implements protocol.HistoryHost.
func (c *connection) IsOnFullMachine() bool { return c.hasFullOutput.Load() }
