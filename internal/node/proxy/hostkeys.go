package proxy

import (
	"crypto/x509"
	"log/slog"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
)

// encodeHostKeys returns the keys that root on the contacted address could read.
func (c *connection) encodeHostKeys() *protocol.HostKeys {
	var keys protocol.HostKeys
	for _, signer := range c.identity.HostKeys {
		encoded, err := x509.MarshalPKCS8PrivateKey(persona.GetPrivateKey(signer))
		if err != nil {
			slog.Warn("a whole machine keeps a host key of its image", "target", c.binding.Target, "error", err)
			continue
		}
		keys = append(keys, encoded)
	}
	return &keys
}
