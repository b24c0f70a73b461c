package nftrule

import (
	"encoding/binary"
	"net/netip"

	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// Clause is a match or a statement of a rule. Clauses pass values to each other
// in Register.
type Clause = []expr.Any

// Register is the first 16-byte register.
const Register = unix.NFT_REG_1

// Family holds the header layout of one IP version.
type Family struct {
	Protocol          byte
	SourceOffset      uint32
	DestinationOffset uint32
	AddressLength     uint32
}

// The IP versions.
var (
	IPv4 = Family{Protocol: unix.NFPROTO_IPV4, SourceOffset: 12, DestinationOffset: 16, AddressLength: 4}
	IPv6 = Family{Protocol: unix.NFPROTO_IPV6, SourceOffset: 8, DestinationOffset: 24, AddressLength: 16}
)

// GetFamily returns the IP version of address.
func GetFamily(address netip.Addr) Family {
	if address.Is4() {
		return IPv4
	}
	return IPv6
}

// The verdicts.
var (
	Accept = Clause{&expr.Verdict{Kind: expr.VerdictAccept}}
	Drop   = Clause{&expr.Verdict{Kind: expr.VerdictDrop}}
)

// GoTo continues in chain and does not return.
func GoTo(chain Chain) Clause {
	return Clause{&expr.Verdict{Kind: expr.VerdictGoto, Chain: chain.chain.Name}}
}

// MatchValue matches if Register starts with value.
func MatchValue(value ...byte) Clause {
	return Clause{&expr.Cmp{Op: expr.CmpOpEq, Register: Register, Data: value}}
}

// LoadMeta loads a property of the packet.
func LoadMeta(key expr.MetaKey) Clause {
	return Clause{&expr.Meta{Key: key, Register: Register}}
}

// SetMeta sets a 32-bit property of the packet.
func SetMeta(key expr.MetaKey, value uint32) Clause {
	return Clause{
		&expr.Immediate{Register: Register, Data: binary.NativeEndian.AppendUint32(nil, value)},
		&expr.Meta{Key: key, SourceRegister: true, Register: Register},
	}
}

// SetMark sets the packet's mark.
func SetMark(mark uint32) Clause { return SetMeta(expr.MetaKeyMARK, mark) }

// MatchMeta matches a 32-bit property of the packet.
func MatchMeta(key expr.MetaKey, value uint32) Clause {
	return append(LoadMeta(key), MatchValue(binary.NativeEndian.AppendUint32(nil, value)...)...)
}

// LoadPayload loads length bytes at offset from the header at base.
func LoadPayload(base expr.PayloadBase, offset, length uint32) Clause {
	return Clause{&expr.Payload{DestRegister: Register, Base: base, Offset: offset, Len: length}}
}

// LoadConntrack loads a property of the packet's connection.
func LoadConntrack(key expr.CtKey) Clause {
	return Clause{&expr.Ct{Key: key, Register: Register}}
}

// MatchInput matches the name of the input interface.
func MatchInput(name string) Clause {
	return append(LoadMeta(expr.MetaKeyIIFNAME), MatchValue([]byte(name+"\x00")...)...)
}

// MatchOutput matches the name of the output interface.
func MatchOutput(name string) Clause {
	return append(LoadMeta(expr.MetaKeyOIFNAME), MatchValue([]byte(name+"\x00")...)...)
}

// MatchFamily matches the IP version.
func MatchFamily(family Family) Clause {
	return append(LoadMeta(expr.MetaKeyNFPROTO), MatchValue(family.Protocol)...)
}

// MatchTransport matches an IP protocol number.
func MatchTransport(protocol byte) Clause {
	return append(LoadMeta(expr.MetaKeyL4PROTO), MatchValue(protocol)...)
}

// MatchDestinationPort matches the port. It must follow MatchTransport.
func MatchDestinationPort(port uint16) Clause {
	return append(LoadPayload(expr.PayloadBaseTransportHeader, 2, 2), MatchValue(binary.BigEndian.AppendUint16(nil, port)...)...)
}

// MatchDestinationPorts matches the ports from first to last. It must follow MatchTransport.
func MatchDestinationPorts(first, last uint16) Clause {
	encode := func(port uint16) []byte { return binary.BigEndian.AppendUint16(nil, port) }
	return append(LoadPayload(expr.PayloadBaseTransportHeader, 2, 2), &expr.Range{Op: expr.CmpOpEq, Register: Register, FromData: encode(first), ToData: encode(last)})
}

// MatchDestinationRange matches destination addresses from first to last.
func MatchDestinationRange(first, last netip.Addr) Clause {
	family := GetFamily(first)
	clause := append(MatchFamily(family), LoadPayload(expr.PayloadBaseNetworkHeader, family.DestinationOffset, family.AddressLength)...)
	return append(clause, &expr.Range{Op: expr.CmpOpEq, Register: Register, FromData: first.AsSlice(), ToData: last.AsSlice()})
}

// MatchState matches any of the expr.CtStateBit values in states.
func MatchState(states uint32) Clause {
	return MatchAnyBit(LoadConntrack(expr.CtKeySTATE), binary.NativeEndian.AppendUint32(nil, states))
}

// MatchAnyBit matches if the value that load produces has any bit of mask.
func MatchAnyBit(load Clause, mask []byte) Clause {
	zero := make([]byte, len(mask))
	return append(load,
		&expr.Bitwise{SourceRegister: Register, DestRegister: Register, Len: uint32(len(mask)), Mask: mask, Xor: zero},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: Register, Data: zero})
}

// Direction is the direction of a packet within its connection.
type Direction byte

// The directions.
const (
	Original Direction = iota
	Reply
)

// MatchDirection matches tracked packets that travel in direction.
func MatchDirection(direction Direction) Clause {
	return append(LoadConntrack(expr.CtKeyDIRECTION), MatchValue(byte(direction))...)
}
