// Package client presents a real SSH server or a third-party emulator as a decoy
// connection that speaks the messages of package shell.
package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// watchedConn records that reading has ended. The library closes its channels
// then, which must not be mistaken for the exit of their programs.
type watchedConn struct {
	net.Conn
	hasEnded atomic.Bool
}

func (w *watchedConn) Read(buffer []byte) (int, error) {
	count, err := w.Conn.Read(buffer)
	if err != nil {
		w.hasEnded.Store(true)
	}
	return count, err
}

type clientConn struct {
	client ssh.Conn
	socket *watchedConn

	credits   *shell.OutputCredits
	outputs   chan protocol.Message // closed by rejectChannels
	closed    chan struct{}
	closeOnce sync.Once
	// isTruncated is set if the connection ended before one of its channels.
	isTruncated atomic.Bool
	// isHalfClosed is set if the attacker has caused that end.
	isHalfClosed atomic.Bool

	setups map[uint32]shell.Setup // owned by Write

	mutex     sync.Mutex
	channels  map[uint32]*channel // nil once the connection has ended
	receivers sync.WaitGroup
}

// Connect logs in to server on conn. The caller interrupts it by closing conn.
func Connect(conn net.Conn, server protocol.Server) (protocol.Conn, error) {
	config, err := buildConfig(server)
	if err != nil {
		return nil, err
	}
	c := &clientConn{
		socket:   &watchedConn{Conn: conn},
		credits:  shell.NewOutputCredits(server.Binding),
		outputs:  make(chan protocol.Message, 1),
		closed:   make(chan struct{}),
		setups:   make(map[uint32]shell.Setup),
		channels: make(map[uint32]*channel),
	}
	client, opened, requests, err := ssh.NewClientConn(c.socket, "", config)
	if err != nil {
		return nil, fmt.Errorf("log in to the decoy as %q: %w", server.User, err)
	}
	c.client = client
	c.outputs <- protocol.EndMarker(0)
	go ssh.DiscardRequests(requests)
	go c.rejectChannels(opened)
	if server.HasAttackerAccount {
		// A slot's sshd answers after its last fork, which must not take a planned PID.
		_, _, _ = client.SendRequest("keepalive@openssh.com", true, nil) // Read reports a failure.
	}
	return shell.DelimitTerminals(c), nil
}

func buildConfig(server protocol.Server) (*ssh.ClientConfig, error) {
	config := &ssh.ClientConfig{
		User: server.User,
		// A decoy is untrusted whatever its key, and a reset may change the key.
		HostKeyCallback: ssh.InsecureIgnoreHostKey(),
	}
	if len(server.PrivateKey) > 0 {
		signer, err := ssh.ParsePrivateKey(server.PrivateKey)
		if err != nil {
			return nil, fmt.Errorf("private key of user %q: %w", server.User, err)
		}
		config.Auth = append(config.Auth, ssh.PublicKeys(signer))
	}
	answerPrompts := func(_, _ string, prompts []string, _ []bool) ([]string, error) {
		return slices.Repeat([]string{server.Password}, len(prompts)), nil
	}
	config.Auth = append(config.Auth, ssh.Password(server.Password), ssh.KeyboardInteractive(answerPrompts))
	return config, nil
}

// rejectChannels runs until the connection ends. A channel that the decoy opens
// could carry its traffic out of the honeynet.
func (c *clientConn) rejectChannels(opened <-chan ssh.NewChannel) {
	for request := range opened {
		_ = request.Reject(ssh.Prohibited, "open failed") // A write error also ends the loop.
	}
	c.mutex.Lock()
	c.channels = nil
	c.mutex.Unlock()
	defer c.credits.WaiveCredits()()
	c.receivers.Wait()
	close(c.outputs)
}

func (c *clientConn) queueOutput(output protocol.Message) {
	select {
	case c.outputs <- output:
	case <-c.closed:
	}
}

func (c *clientConn) Read() (protocol.Message, error) {
	select {
	case output, ok := <-c.outputs:
		switch {
		case ok:
			return output, nil
		case c.isTruncated.Load() && !c.isHalfClosed.Load():
			return output, fmt.Errorf("the SSH server left a channel open: %w", io.ErrUnexpectedEOF)
		default:
			return output, io.EOF
		}
	case <-c.closed:
		return protocol.Message{}, net.ErrClosed
	}
}

// Write sends each input before it starts on the next, so the server receives
// pipelined inputs in order, across channels too.
func (c *clientConn) Write(inputs ...protocol.Message) error {
	for _, input := range inputs {
		if err := c.sendInput(input); err != nil {
			return fmt.Errorf("SSH channel %d, message kind %d: %w", input.Channel, input.Kind, err)
		}
	}
	return nil
}

func (c *clientConn) sendInput(input protocol.Message) error {
	switch input.Kind {
	case protocol.KindCloseWrite:
		c.isHalfClosed.Store(true)
		return c.client.Close() // sshd, too, exits when its input ends.
	case protocol.KindCredit:
		c.credits.AddCredit(input.Channel)
		return nil
	case shell.KindSetup:
		var setup shell.Setup
		err := json.Unmarshal(input.Data, &setup)
		c.setups[input.Channel] = setup
		return err
	case shell.KindExec, shell.KindShell, shell.KindSubsystem:
		return c.openChannel(input)
	case shell.KindForward:
		return c.openForward(input)
	}
	c.mutex.Lock()
	channel := c.channels[input.Channel]
	c.mutex.Unlock()
	if channel != nil {
		channel.sendInput(input)
	}
	return nil
}

func (c *clientConn) openChannel(start protocol.Message) error {
	stream, requests, err := c.client.OpenChannel("session", nil)
	if _, isRefused := errors.AsType[*ssh.OpenChannelError](err); isRefused {
		delete(c.setups, start.Channel)
		c.closeRefusedChannel(start)
		return nil
	}
	if err != nil {
		return err
	}
	opened := &channel{conn: c, stream: stream, start: start}
	c.mutex.Lock()
	if c.channels == nil {
		c.mutex.Unlock()
		return io.ErrUnexpectedEOF
	}
	c.channels[start.Channel] = opened
	c.receivers.Go(func() {
		opened.receiveOutput(requests)
		c.removeChannel(start.Channel)
	})
	c.mutex.Unlock()
	opened.startProgram(c.setups[start.Channel])
	delete(c.setups, start.Channel)
	return nil
}

// closeRefusedChannel ends a channel that the proxy has confirmed and the server has refused.
func (c *clientConn) closeRefusedChannel(start protocol.Message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if refused := (&channel{conn: c, start: start}); c.channels != nil {
		c.receivers.Go(func() { refused.emitOutput(protocol.Message{Kind: shell.KindClose, Flags: protocol.End}) })
	}
}

func (c *clientConn) removeChannel(number uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.channels, number)
}

func (c *clientConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.client.Close()
}
