package mysql

import (
	"cmp"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

// Capabilities holds the capability flags, with MariaDB's in the upper 32 bits.
type Capabilities uint64

// The capabilities that affect the adapter or the emulator.
const (
	// capabilityMySQL is clear if the peer sends MariaDB's flags.
	capabilityMySQL            Capabilities = 1 << 0
	CapabilityFoundRows        Capabilities = 1 << 1
	capabilityDatabase         Capabilities = 1 << 3
	capabilityCompress         Capabilities = 1 << 5
	CapabilityIgnoreSpace      Capabilities = 1 << 8
	capabilityProtocol41       Capabilities = 1 << 9
	CapabilityInteractive      Capabilities = 1 << 10
	capabilitySSL              Capabilities = 1 << 11
	capabilitySecureConnection Capabilities = 1 << 15
	CapabilityMultiStatements  Capabilities = 1 << 16
	CapabilityMultiResults     Capabilities = 1 << 17
	capabilityPluginAuth       Capabilities = 1 << 19
	capabilityAttributes       Capabilities = 1 << 20
	capabilityLongAuthData     Capabilities = 1 << 21
	CapabilitySessionTrack     Capabilities = 1 << 23
	CapabilityDeprecateEOF     Capabilities = 1 << 24
	CapabilityExtendedMetadata Capabilities = 1 << 35
	CapabilityCacheMetadata    Capabilities = 1 << 36
	// unsupportedCapabilities are MySQL 8's optional metadata, zstd, query
	// attributes and multifactor authentication. They are never offered.
	unsupportedCapabilities Capabilities = 0xf << 25
)

// Has reports whether any of flags is set.
func (c Capabilities) Has(flags Capabilities) bool { return c&flags != 0 }

// Keys of Persona.Services that describe the greeting.
const (
	versionKey      = "version"
	capabilitiesKey = "capabilities"
	collationKey    = "collation"
	// PluginKey selects "mysql_native_password" or "caching_sha2_password".
	PluginKey = "authentication"
)

const (
	protocolVersion    = 10
	scrambleSize       = 20
	scramblePrefixSize = 8
)

// Greeting is a server's handshake packet.
type Greeting struct {
	Version      string
	ConnectionID uint64
	Scramble     [scrambleSize]byte
	Capabilities Capabilities
	Collation    int
	Plugin       string
}

func parseNumber(text string, defaultValue uint64) uint64 {
	if value, err := strconv.ParseUint(text, 0, 64); err == nil {
		return value
	}
	return defaultValue
}

// NewGreeting returns a greeting with a new scramble for the persona values
// service. The defaults are those of MariaDB on Debian 12.
func NewGreeting(service map[string]string, connectionID uint64) Greeting {
	greeting := Greeting{
		Version:      cmp.Or(service[versionKey], "5.5.5-10.11.19-MariaDB-0+deb12u1"),
		ConnectionID: connectionID,
		Capabilities: Capabilities(parseNumber(service[capabilitiesKey], 0x1d81fff7fe)),
		Collation:    int(parseNumber(service[collationKey], 45)),
		Plugin:       cmp.Or(service[PluginKey], nativePlugin),
	}
	var seed [32]byte
	rand.Read(seed[:])
	random := mathrand.New(mathrand.NewChaCha8(seed))
	for index := range greeting.Scramble {
		greeting.Scramble[index] = '!' + byte(random.IntN('~'-'!'+1))
	}
	return greeting
}

// ListPersonaValues returns the values from which NewGreeting reproduces g.
func (g Greeting) ListPersonaValues() map[string]string {
	return map[string]string{versionKey: g.Version, capabilitiesKey: fmt.Sprintf("%#x", g.Capabilities), collationKey: strconv.Itoa(g.Collation), PluginKey: g.Plugin}
}

// EncodePayload returns the payload of the handshake packet.
func (g Greeting) EncodePayload() []byte {
	flags := int(g.Capabilities)
	return slices.Concat([]byte{protocolVersion}, terminateString(g.Version), EncodeInt(int(g.ConnectionID), 4),
		g.Scramble[:scramblePrefixSize], []byte{0}, EncodeInt(flags, 2), EncodeInt(g.Collation, 1), EncodeInt(StatusAutocommit, 2),
		EncodeInt(flags>>16, 2), []byte{scrambleSize + 1}, make([]byte, 6), EncodeInt(flags>>32, 4),
		g.Scramble[scramblePrefixSize:], []byte{0}, terminateString(g.Plugin))
}

func terminateString(text string) []byte { return append([]byte(text), 0) }

// ParseGreeting decodes a handshake packet.
func ParseGreeting(packet []byte) (Greeting, error) {
	c := OpenPacket(packet)
	version := c.ReadUint(1)
	if version == MarkerError {
		return Greeting{}, ParseError(packet)
	}
	g := Greeting{Version: c.ReadString(), ConnectionID: c.ReadUint(4)}
	copy(g.Scramble[:], c.ReadBytes(scramblePrefixSize+1))
	g.Capabilities, g.Collation = Capabilities(c.ReadUint(2)), int(c.ReadUint(1))
	c.ReadBytes(2) // The status.
	g.Capabilities |= Capabilities(c.ReadUint(2) << 16)
	c.ReadBytes(7) // The scramble size and reserved bytes.
	g.Capabilities |= Capabilities(c.ReadUint(4) << 32)
	copy(g.Scramble[scramblePrefixSize:], c.ReadBytes(scrambleSize-scramblePrefixSize+1))
	if g.Plugin = nativePlugin; g.Capabilities.Has(capabilityPluginAuth) {
		g.Plugin = c.ReadString()
	}
	if c.Failed || version != protocolVersion {
		return g, fmt.Errorf("greeting %.100q is malformed", packet)
	}
	return g, nil
}

// lastConnectionIDs is indexed by a hash of the public address.
var lastConnectionIDs [1 << 16]atomic.Int64

// issueConnectionID returns an id that rises with each connection and with the
// uptime, as on a server in use. Each proxy issues its own residue class. The
// clock outruns all but a burst of connections, so ids also rise across proxies.
func issueConnectionID(identity *persona.Identity, proxyIndex, proxyCount int) uint64 {
	const idInterval = 10 * time.Millisecond
	last := &lastConnectionIDs[byteOrder.DecodeUint(identity.Seed[:2])]
	for {
		previous := last.Load()
		id := max(int(previous)+1, int(time.Since(identity.BootTime)/idInterval)*proxyCount)
		id += (proxyIndex + proxyCount - id%proxyCount) % proxyCount
		if last.CompareAndSwap(previous, int64(id)) {
			return uint64(uint32(id))
		}
	}
}

// newPublicGreeting returns the greeting for an attacker.
func newPublicGreeting(host protocol.Host) Greeting {
	proxyIndex, proxyCount := 0, 1
	if replica, ok := host.(protocol.Replica); ok {
		proxyIndex, proxyCount = replica.GetProxyIndex()
	}
	service := host.Persona().Services[Name]
	greeting := NewGreeting(service, issueConnectionID(host.Identity(), proxyIndex, proxyCount))
	greeting.Capabilities &^= unsupportedCapabilities | capabilitySSL
	if service[sqlwire.TLSKey] != "off" {
		greeting.Capabilities |= capabilitySSL
	}
	return greeting
}
