package attacker

import (
	"errors"
	"io"
	"net"
	"strconv"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// forwardConnection returns all that the destination sends. No decoy journals it, so it is no command.
func (c *sshClient) forwardConnection(forward workload.Forward) (string, error) {
	lookup := func(name string) string { return c.variables[name] }
	host, portText, _ := net.SplitHostPort(workload.ExpandVariables(forward.To, lookup)) // The workload is valid.
	port, _ := strconv.Atoi(portText)
	return c.runExchange(history.KindSetup, "", func() (string, error) {
		c.wire.pinNextWrite()
		channel, requests, err := c.conn.OpenChannel("direct-tcpip", ssh.Marshal(struct {
			Host       string
			Port       uint32
			OriginHost string
			OriginPort uint32
		}{host, uint32(port), "127.0.0.1", 0}))
		if _, isRefusal := errors.AsType[*ssh.OpenChannelError](err); isRefusal {
			return "", flagError{cause: history.CauseRefused, error: err}
		} else if err != nil {
			return "", err
		}
		// A failed write shows in the reply.
		_, _ = io.WriteString(channel, workload.ExpandVariables(forward.Send, lookup))
		_ = channel.CloseWrite()
		reply, _ := io.ReadAll(io.LimitReader(channel, maxReplySize))
		ssh.DiscardRequests(requests) // It returns once the server has closed the channel.
		return string(reply), c.wire.checkOpen()
	})
}
