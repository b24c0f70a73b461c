package wire

import (
	"crypto/tls"
	"testing"
)

// The first case is the example of the JA4 specification, with GREASE values added.
func TestJA4(t *testing.T) {
	for expected, hello := range map[string]*tls.ClientHelloInfo{
		"t13d1516h2_8daaf6152771_e5627efa2ab1": {
			SupportedVersions: []uint16{0x7a7a, tls.VersionTLS13, tls.VersionTLS12}, SupportedProtos: []string{"h2", "http/1.1"},
			CipherSuites:     []uint16{0x2a2a, 0x1301, 0x1302, 0x1303, 0xc02b, 0xc02f, 0xc02c, 0xc030, 0xcca9, 0xcca8, 0xc013, 0xc014, 0x9c, 0x9d, 0x2f, 0x35},
			Extensions:       []uint16{0xdada, 0x1b, 0, 0x33, 0x10, 0x4469, 0x17, 0x2d, 0x0d, 5, 0x23, 0x12, 0x2b, 0xff01, 0x0b, 0x0a, 0x15},
			SignatureSchemes: []tls.SignatureScheme{0x403, 0x804, 0x401, 0x503, 0x805, 0x501, 0x806, 0x601},
		},
		"t00i000000_000000000000_000000000000": {},
		"t00i0000ad_000000000000_000000000000": {SupportedProtos: []string{"\xab\xcd"}},
	} {
		if actual := computeJA4(hello); actual != expected {
			t.Errorf("the fingerprint is %s, expected %s", actual, expected)
		}
	}
}
