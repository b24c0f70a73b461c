package event

import "time"

// ProxyLoss ends each session that Proxy had before the time Before, and that
// has no Close. It is in a stream of its own, and may be repeated.
type ProxyLoss struct {
	Proxy  string    `json:"proxy"`
	Before time.Time `json:"before"`
}

// EventName implements Event.
func (ProxyLoss) EventName() string { return "proxy_loss" }

// Migration reports that the proxy To has taken the session over.
type Migration struct {
	From string `json:"from"`
	To   string `json:"to"`
	// Epoch counts the session's changes of owner.
	Epoch uint32 `json:"epoch"`
}

// EventName implements Event.
func (Migration) EventName() string { return "migration" }
