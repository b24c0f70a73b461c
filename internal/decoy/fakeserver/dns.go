package fakeserver

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"net/netip"
	"strings"

	"github.com/miekg/dns"
)

const (
	// QuerySizeLimit bounds a DNS query.
	QuerySizeLimit = 1232
	recordTTL      = 300
)

// AnswerQuery returns the reply to a query, its name, and its type and name. The
// reply is nil for anything else.
func AnswerQuery(packet []byte) (reply []byte, name, detail string) {
	var query dns.Msg
	if query.Unpack(packet) != nil || query.Response || len(query.Question) != 1 {
		return nil, "", ""
	}
	question := query.Question[0]
	response := new(dns.Msg).SetReply(&query)
	response.RecursionAvailable, response.Compress = true, true
	header := dns.RR_Header{Name: question.Name, Rrtype: question.Qtype, Class: dns.ClassINET, Ttl: recordTTL}
	switch question.Qtype {
	case dns.TypeA:
		response.Answer = []dns.RR{&dns.A{Hdr: header, A: DeriveAddress(question.Name).AsSlice()}}
	case dns.TypeMX:
		response.Answer = []dns.RR{&dns.MX{Hdr: header, Preference: 10, Mx: question.Name}}
	}
	reply, err := response.Pack()
	if err != nil {
		return nil, "", ""
	}
	name = strings.TrimSuffix(question.Name, ".")
	return reply, name, dns.Type(question.Qtype).String() + " " + name
}

// DeriveAddress gives each name a stable address in 198.18.0.0/15, which is not
// routed on the internet.
func DeriveAddress(name string) netip.Addr {
	hash := crc32.ChecksumIEEE([]byte(dns.CanonicalName(name)))
	return netip.AddrFrom4([4]byte{198, 18 | byte(hash>>16)&1, byte(hash >> 8), 1 + byte(hash)%254})
}

func (c Connection) serveDNS(input io.Reader) {
	for {
		var length uint16
		if binary.Read(input, binary.BigEndian, &length) != nil || length > QuerySizeLimit {
			return
		}
		packet := make([]byte, length)
		if _, err := io.ReadFull(input, packet); err != nil {
			return
		}
		reply, _, detail := AnswerQuery(packet)
		if reply == nil {
			return
		}
		c.Report(DNS, detail)
		if _, err := c.Output.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...)); err != nil {
			return
		}
	}
}
