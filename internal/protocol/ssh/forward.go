package ssh

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/wire"
)

// The proxy never dials or listens for an attacker. A forwarded connection is
// made by the decoy, inside its containment. A listener is only acknowledged, so
// no channel is ever opened to the client.

const (
	maxForwardCount  = 64
	maxListenerCount = 64
	// resourceErrorText is the failure of a forwarded connection that no decoy attempts.
	resourceErrorText = "Resource temporarily unavailable"
)

// openForward handles the rest of a direct-tcpip open.
func (c *serverConn) openForward(opened *channel, fields *wire.Reader) error {
	const maxHostSize = 1024
	host, port, originHost, originPort := fields.ReadText(), fields.ReadUint32(), fields.ReadText(), fields.ReadUint32()
	if err := fields.CheckEnd(); err != nil {
		return err
	}
	opened.Destination = fmt.Sprintf("%s:%d", host, port)
	c.host.Record(event.Refusal{
		Request: "direct-tcpip", Detail: opened.Destination[:min(len(opened.Destination), maxDiagnosticSize)],
		Originator: fmt.Sprintf("%s:%d", originHost[:min(len(originHost), maxHostSize)], originPort),
	})
	switch {
	case max(port, originPort) > math.MaxUint16 || !c.keyOptions.permitsEndpoint(c.keyOptions.permittedDestinations, host, int(port)):
		c.sendOpenFailure(opened, openProhibited, "open failed")
	case len(host) > maxHostSize:
		c.sendOpenFailure(opened, openConnectFailed, shell.UnknownHostText)
	case c.countChannels(func(other *channel) bool { return other.Mode == modeForward }) >= maxForwardCount:
		c.sendOpenFailure(opened, openConnectFailed, resourceErrorText)
	default:
		opened.Mode, opened.IsConnecting = modeForward, true
		c.addChannel(opened)
		c.queueControl(opened, shell.KindSetup, []byte("{}"))
		c.queueInput(opened, protocol.Message{Kind: shell.KindForward, Data: []byte(net.JoinHostPort(host, fmt.Sprint(port)))})
	}
	return nil
}

// reportForwardedData covers the start of a channel. The log has all of it as inputs.
func (c *serverConn) reportForwardedData(channel *channel, data []byte) {
	const maxReportedSize = 64 << 10
	if channel.ReportedSize < maxReportedSize {
		channel.ReportedSize += len(channel.Destination) + len(data)
		c.host.Record(event.ForwardedData{Destination: channel.Destination, Channel: channel.Number, Data: string(data)})
	}
}

// finishForwardOpen answers the open of channel, if output is the decoy's result.
func (c *serverConn) finishForwardOpen(channel *channel, output protocol.Message) {
	switch {
	case output.Kind == shell.KindForwardResult && len(output.Data) == 0:
		channel.IsConnecting, channel.InputWindow = false, inputWindowSize
		c.sendOpenConfirmation(channel)
	case output.Kind == shell.KindForwardResult || output.Kind == shell.KindClose:
		c.sendOpenFailure(channel, openConnectFailed, cmp.Or(string(output.Data), resourceErrorText))
		channel.IsCloseSent, channel.IsCloseReceived = true, true
	}
}

// answerListenRequest returns sshd's reply to a request to listen on host and
// port, or on the Unix socket host if port is negative.
func (c *serverConn) answerListenRequest(host string, port int) wire.Buffer {
	const sshPort, firstUnprivilegedPort, firstEphemeralPort, ephemeralPortCount, maxPathSize = 22, 1024, 32768, 14000, 107
	if !c.keyOptions.permitsFeature(featureForwarding) {
		c.sendDebug(map[bool]string{false: "Server has disabled port forwarding.", true: "Server has disabled streamlocal forwarding."}[port < 0])
		return wire.Buffer{wire.RequestFailure}
	}
	if port >= 0 && !c.keyOptions.permitsEndpoint(c.keyOptions.permittedListeners, host, port) {
		c.sendDebug("port forwarding refused")
		return wire.Buffer{wire.RequestFailure}
	}
	reply := wire.Buffer{wire.RequestSuccess}
	if port == 0 {
		port = firstEphemeralPort + rand.IntN(ephemeralPortCount) | 1 // bind(2) prefers odd ports
		reply = reply.AppendUint32(uint32(port))
	}
	isDenied := port > 0 && port < firstUnprivilegedPort && !c.IsRoot || port > math.MaxUint16 || port < 0 && len(host) > maxPathSize
	name := formatListenerName(host, port)
	if isDenied || port == sshPort || slices.Contains(c.Listeners, name) || len(c.Listeners) == maxListenerCount {
		return wire.Buffer{wire.RequestFailure}
	}
	c.Listeners = append(c.Listeners, name)
	return reply
}

func (c *serverConn) answerCancelRequest(host string, port int) wire.Buffer {
	index := slices.Index(c.Listeners, formatListenerName(host, port))
	if index < 0 {
		return wire.Buffer{wire.RequestFailure}
	}
	c.Listeners = slices.Delete(c.Listeners, index, index+1)
	return wire.Buffer{wire.RequestSuccess}
}

// formatListenerName omits the host of a port, since sshd binds loopback without GatewayPorts.
func formatListenerName(host string, port int) string {
	if port < 0 {
		return "path " + host
	}
	return fmt.Sprint("port ", port)
}
