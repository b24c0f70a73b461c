package link

import "decoysplice/internal/protocol"

// RunningDecoys holds, by name, the decoys with which a host was started. The inventory may have changed since.
type RunningDecoys map[string]RunningDecoy

// RunningDecoy is what a decoy can serve.
type RunningDecoy struct {
	Tier      protocol.Tier `json:"tier"`
	Protocols []string      `json:"protocols"`
	// ListedProtocols are those of the host's deployment file, which may name one that no bundled decoy has.
	ListedProtocols []string `json:"listed_protocols,omitempty"`
}
