package shell

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/fakeserver"
	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// The limits are below those at which a slot's sinkhole delays or drops anything.
const (
	forwardCountLimit     = 16
	forwardRequestLimit   = 256
	forwardInputSizeLimit = 1 << 20
)

var errForwardLimit = errors.New("the forwarded connection has reached a limit")

// publicName matches names that glibc sends unchanged to a name server.
var publicName = regexp.MustCompile(`^(?:[[:alnum:]][[:alnum:]-]{0,62}\.){1,8}[[:alpha:]]{2,24}$`)

// forward is a direct-tcpip channel. No socket is opened: package fakeserver answers
// it in a coroutine, as it does behind a slot's sinkhole.
type forward struct {
	channel *channel
	input   bytes.Buffer
	// inputSize includes what has been read.
	inputSize int
	resume    func() (struct{}, bool)
	stop      func()
	yield     func(struct{}) bool
	// hasFinished is set once the server has closed its side, and err is its result.
	hasFinished bool
	err         error
}

// resolveForward fails unless a slot would connect to its sinkhole.
func (s *session) resolveForward(target []byte) (destination netip.AddrPort, name string, isRemote bool) {
	const sshPort, nameSizeLimit = 22, 253 // The slot's own server answers on every address.
	host, port := shell.ParseForwardTarget(target)
	address, err := netip.ParseAddr(host)
	if err != nil {
		hosts, hasHosts := s.system.Render(profile.PrefixFile + "/etc/hosts")
		lowerHost := strings.ToLower(host)
		if !hasHosts || len(host) > nameSizeLimit || !publicName.MatchString(host) || strings.Contains(lowerHost, "localhost") ||
			slices.Contains(strings.Fields(strings.ToLower(hosts.Data)), lowerHost) {
			return destination, "", false
		}
		address, name = fakeserver.DeriveAddress(host), host
	}
	// A slot with an eth0 refuses the broadcast address of its subnet.
	binding := s.system.Binding
	subnet := hostmodel.DeriveNetwork(binding.Target.Addr().Unmap()).Prefix
	isBroadcast := subnet.Contains(address) && !subnet.Contains(address.Next())
	isRemote = address.Is4() && fakeserver.AnswersAddress(address) && address != binding.Target.Addr().Unmap() && !isBroadcast
	return netip.AddrPortFrom(address, port), name, isRemote && port != 0 && port != sshPort && !binding.HasExternalMachines
}

// startForward returns false if only a full machine can answer.
func (c *channel) startForward(target []byte) (isStarted bool) {
	s := c.session
	destination, name, isRemote := s.resolveForward(target)
	if !isRemote || len(s.forwards) >= forwardCountLimit || s.forwardRequestCount.Load() >= forwardRequestLimit {
		return false
	}
	report := func(protocolName, destination, detail string) {
		if s.forwardRequestCount.Add(1) <= 2*forwardRequestLimit && s.sinkhole.Report != nil {
			s.sinkhole.Report(protocolName, destination, detail)
		}
	}
	if name != "" {
		report(fakeserver.DNS, name, "A "+name)
	}
	f := &forward{channel: c}
	connection := fakeserver.Connection{
		Input: f, Output: f, Destination: destination, Directory: s.sinkhole.Directory, IsReproducible: true,
		Report: func(protocolName, detail string) { report(protocolName, destination.String(), detail) },
	}
	f.resume, f.stop = iter.Pull(func(yield func(struct{}) bool) {
		f.yield = yield
		if err := connection.Serve(); err != nil {
			f.err = err
		}
	})
	c.forward, s.forwards = f, append(s.forwards, f)
	s.queueOutput(protocol.Message{Channel: c.number, Kind: shell.KindForwardResult})
	return true
}

func (f *forward) handleInput(input protocol.Message) {
	switch input.Kind {
	case shell.KindEOF:
		f.channel.hasInputEOF = true
	case shell.KindData:
		if f.inputSize += len(input.Data); !f.hasFinished && f.inputSize <= forwardInputSizeLimit {
			f.input.Write(input.Data)
		}
	}
}

// waitUntil suspends the coroutine. It fails at a limit, and once the channel has ended.
func (f *forward) waitUntil(isReady func() bool) error {
	for f.err == nil {
		switch {
		case f.inputSize > forwardInputSizeLimit || f.channel.session.forwardRequestCount.Load() > forwardRequestLimit:
			f.err = errForwardLimit
		case isReady():
			return nil
		case !f.yield(struct{}{}):
			f.err = io.ErrClosedPipe
		}
	}
	return f.err
}

func (f *forward) Read(buffer []byte) (int, error) {
	if err := f.waitUntil(func() bool { return f.input.Len() > 0 || f.channel.hasInputEOF }); err != nil {
		return 0, err
	}
	return f.input.Read(buffer)
}

func (f *forward) Write(data []byte) (int, error) {
	c := f.channel
	if err := f.waitUntil(func() bool { return !c.session.isOutputFull() && !c.isOutputFull() }); err != nil {
		return 0, err
	}
	offset, length := fakeserver.FindDate(data)
	c.queueStream(shell.KindData, protocol.Opaque, text.Borrow(data[:offset]))
	c.queueStream(shell.KindData, 0, text.NewField(text.Date, string(data[offset:offset+length])))
	c.queueStream(shell.KindData, protocol.Opaque, text.Borrow(data[offset+length:]))
	return len(data), nil
}

// advance runs the server until it waits. The channel ends once both sides have closed, or
// with a refusal that looks like a reset.
func (f *forward) advance() {
	c := f.channel
	if !f.hasFinished {
		_, isWaiting := f.resume()
		if f.hasFinished = !isWaiting; f.hasFinished {
			c.session.queueOutput(protocol.Message{Channel: c.number, Kind: shell.KindEOF})
		}
	}
	if f.err != nil {
		c.AddReplyFlags(protocol.Unsupported)
	}
	if f.err != nil || f.hasFinished && c.hasInputEOF {
		c.end()
	}
}

func (f *forward) close() {
	s := f.channel.session
	s.forwards = slices.DeleteFunc(s.forwards, func(other *forward) bool { return other == f })
	f.stop()
}
