// Package fakeserver answers as the servers that decoys connect to. It uses no socket, so
// the sinkhole and the shell emulator give the same replies.
package fakeserver

import (
	"bufio"
	"errors"
	"io"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Values of event.Egress.Protocol.
const (
	DNS  = "dns"
	HTTP = "http"
	SMTP = "smtp"
	TLS  = "tls"
	// TCP is a connection with no known protocol.
	TCP = "tcp"
)

const (
	// InputSizeLimit bounds what is read of one connection.
	InputSizeLimit = 16 << 20
	// DNSPort is answered over UDP too.
	DNSPort = 53
	// sampleSize bounds the reported bytes of an unknown protocol.
	sampleSize = 256
	// silenceDelay is the time after which a client that has sent nothing is reported.
	silenceDelay = time.Second
	// implicitTLSPort is that of SMTP inside TLS.
	implicitTLSPort = 465
)

var (
	smtpPorts = []uint16{25, 587, 2525}
	// webPorts answer an unknown protocol with an HTTP error.
	webPorts = []uint16{80, 443}
)

// ErrRandomReply is the result of Serve for a TLS client, if IsReproducible is set.
var ErrRandomReply = errors.New("a TLS handshake cannot be reproduced")

// Connection is one TCP connection of a decoy.
type Connection struct {
	Input       io.Reader
	Output      io.Writer
	Destination netip.AddrPort
	// Directory holds the bodies of HTTP responses as HOST/PATH. It need not exist.
	Directory string
	// Report receives each request before it is answered. A timer's goroutine may call it too.
	Report func(protocolName, detail string)
	// IsReproducible restricts the output to what depends only on the input, apart from the result of FindDate.
	IsReproducible bool
}

// Serve returns when the server would close the connection. Unless it fails, it has called Report.
func (c Connection) Serve() error {
	input := bufio.NewReaderSize(io.LimitReader(c.Input, InputSizeLimit), commandSizeLimit)
	if slices.Contains(smtpPorts, c.Destination.Port()) {
		c.serveSMTP(input)
		return nil
	}
	var firstReport sync.Once
	report := c.Report
	reportSilence := func() { firstReport.Do(func() { report(TCP, "") }) }
	c.Report = func(protocolName, detail string) {
		firstReport.Do(func() {})
		report(protocolName, detail)
	}
	defer time.AfterFunc(silenceDelay, reportSilence).Stop()
	switch {
	case c.Destination.Port() == DNSPort:
		c.serveDNS(input)
	case !startsHandshake(input):
		c.serveRequest(input, "http")
	case c.IsReproducible:
		return ErrRandomReply
	default:
		c.serveTLS(input)
	}
	reportSilence()
	return nil
}

// serveRequest answers HTTP, and reads any other protocol without a reply.
func (c Connection) serveRequest(input *bufio.Reader, scheme string) {
	if startsRequest(input) {
		c.serveHTTP(input, scheme)
		return
	}
	sample, _ := input.Peek(min(input.Buffered(), sampleSize)) // It reads nothing.
	if len(sample) == 0 {
		return
	}
	c.Report(TCP, string(sample))
	if slices.Contains(webPorts, c.Destination.Port()) {
		c.writeHeader("400 Bad Request", "text/html", 0)
	} else {
		_, _ = io.Copy(io.Discard, input) // An error ends the connection too.
	}
}

// selectVariant returns the same element of variants for each connection to an address.
func selectVariant[T any](c Connection, purpose string, variants ...T) T {
	return variants[hashDestination(c.Destination.Addr(), purpose)%uint64(len(variants))]
}

func hashDestination(address netip.Addr, purpose string) uint64 {
	return xxhash.Sum64(address.AppendTo([]byte(purpose)))
}

// AnswersAddress reports whether address can be that of another host.
func AnswersAddress(address netip.Addr) bool {
	return address.IsGlobalUnicast() && (address.Is6() || address.As4()[0] != 0) || address.Is4() && address.IsLinkLocalUnicast()
}
