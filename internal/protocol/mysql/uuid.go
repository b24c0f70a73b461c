package mysql

import (
	"crypto/sha256"
	"fmt"

	"decoysplice/internal/protocol"
)

// GetUUIDSuffix returns the last 8 bytes of each uuid() on the host of binding: the clock sequence and the node.
func GetUUIDSuffix(binding protocol.Binding) []byte {
	suffix := sha256.Sum256(fmt.Append(nil, binding.Hostname, binding.BootTime.Unix()))
	suffix[0] = suffix[0]&0x3f | 0x80 // the variant of RFC 4122
	return suffix[:8]
}
