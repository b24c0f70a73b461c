package sinkhole

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"net"
	"strings"

	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

const (
	querySizeLimit = 1232
	recordTTL      = 300
)

// answerQuery returns the reply to a query, its name, and its type and name. The
// reply is nil for anything else.
func answerQuery(packet []byte) (reply []byte, name, detail string) {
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
		response.Answer = []dns.RR{&dns.A{Hdr: header, A: deriveAddress(question.Name)}}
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

// deriveAddress gives each name a stable address in 198.18.0.0/15, which is not
// routed on the internet.
func deriveAddress(name string) net.IP {
	hash := crc32.ChecksumIEEE([]byte(strings.ToLower(name)))
	return net.IPv4(198, 18|byte(hash>>16)&1, byte(hash>>8), 1+byte(hash)%254)
}

// enablePacketInfo lets a reply come from the address that was queried. The
// option of an address family that the kernel lacks fails harmlessly.
func enablePacketInfo(conn *net.UDPConn) {
	_ = ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
	_ = ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true)
}

// answerDatagrams reports the queried name as the destination, because
// redirection hides a datagram's original address.
func (s *Server) answerDatagrams(conn *net.UDPConn, service Service) {
	packet := make([]byte, querySizeLimit)
	for {
		length, session, err := dns.ReadFromSessionUDP(conn, packet)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			continue
		}
		if reply, name, detail := answerQuery(packet[:length]); reply != nil {
			s.reportRequest(service, session.RemoteAddr().(*net.UDPAddr).AddrPort(), name, detail)
			_, _ = dns.WriteToSessionUDP(conn, reply, session) // the client retries
		}
	}
}

func serveDNS(input io.Reader, output io.Writer, _ string, report func(detail string)) {
	for {
		var length uint16
		if binary.Read(input, binary.BigEndian, &length) != nil || length > querySizeLimit {
			return
		}
		packet := make([]byte, length)
		if _, err := io.ReadFull(input, packet); err != nil {
			return
		}
		reply, _, detail := answerQuery(packet)
		if reply == nil {
			return
		}
		report(detail)
		if _, err := output.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...)); err != nil {
			return
		}
	}
}
