package attacker

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"strings"

	"github.com/pkg/sftp"
	"golang.org/x/crypto/ssh"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// sshClient runs SSH steps. The library performs key exchange and all login
// attempts in one call, so that call runs in a goroutine which asks for each
// password.
type sshClient struct {
	*session
	passwordRequests chan struct{}
	passwords        chan string   // closed to abandon the login
	handshakeDone    chan struct{} // closed once conn and handshakeErr are set
	handshakeErr     error
	conn             ssh.Conn
	isLoggedIn       bool
	terminal         *terminal
}

func (c *sshClient) readGreeting() (string, error) {
	for size := 1; ; size++ {
		line, err := c.wire.reader.Peek(size)
		if err != nil || line[size-1] == '\n' {
			return strings.TrimSpace(string(line)), err
		}
	}
}

func (c *sshClient) runAction(ctx context.Context, action workload.Action, command string) (string, error) {
	switch step := action.Step; {
	case (step.Login != "") == c.isLoggedIn:
		return "", newFlagError(history.CauseGenerator, "step %d: commands need exactly one earlier valid login", step.Index+1)
	case step.Login != "":
		return "", c.attemptLogin()
	case step.Exec != "":
		return c.runCommand(command, command, "")
	case step.Script != "":
		// A decoy journals a script as its last line.
		lastLine := command[strings.LastIndexByte(command, '\n')+1:]
		return c.runCommand(lastLine, "bash", command+"\n")
	case step.Forward != nil:
		return c.forwardConnection(*step.Forward)
	case step.Upload != nil:
		return "", c.uploadFile(ctx, command, action.PayloadSize)
	}
	if c.terminal == nil {
		if _, err := c.runExchange(history.KindSetup, "", c.startShell); err != nil {
			return "", err
		}
	}
	return c.terminal.runLine(ctx, command)
}

func (c *sshClient) attemptLogin() error {
	if c.passwords == nil {
		c.passwordRequests, c.passwords, c.handshakeDone = make(chan struct{}), make(chan string), make(chan struct{})
		if _, err := c.runExchange(history.KindSetup, "", func() (string, error) {
			go c.runHandshake()
			return "", c.awaitHandshake()
		}); err != nil {
			return err
		}
	}
	if !c.isLoggedIn {
		if _, err := c.runExchange(history.KindLogin, "", func() (string, error) {
			c.wire.pinNextWrite()
			c.passwords <- c.choosePassword()
			return "", c.awaitHandshake()
		}); err != nil {
			return err
		}
	}
	return c.checkLogin(c.isLoggedIn)
}

// awaitHandshake waits until the handshake needs a password or has ended.
func (c *sshClient) awaitHandshake() error {
	select {
	case <-c.passwordRequests:
		return nil
	case <-c.handshakeDone:
		c.isLoggedIn = c.handshakeErr == nil
		if c.handshakeErr != nil && c.wire.getFailure() == nil {
			return flagError{cause: history.CauseLogin, error: c.handshakeErr}
		}
		return c.handshakeErr
	}
}

func (c *sshClient) runHandshake() {
	defer close(c.handshakeDone)
	getPassword := func() (string, error) {
		c.passwordRequests <- struct{}{}
		password, ok := <-c.passwords
		if !ok {
			return "", net.ErrClosed
		}
		return password, nil
	}
	const unlimitedTries = 0
	conn, channels, requests, err := ssh.NewClientConn(c.wire, c.service.Address.String(), &ssh.ClientConfig{
		User:              c.service.User,
		Auth:              []ssh.AuthMethod{ssh.RetryableAuthMethod(ssh.PasswordCallback(getPassword), unlimitedTries)},
		HostKeyAlgorithms: []string{ssh.KeyAlgoED25519},
		HostKeyCallback:   c.checkHostKey,
	})
	if c.handshakeErr = err; err == nil {
		c.conn = ssh.NewClient(conn, channels, requests)
	}
}

// checkHostKey records the key of the first key exchange and requires it in later ones.
func (c *sshClient) checkHostKey(_ string, _ net.Addr, key ssh.PublicKey) error {
	fingerprint := ssh.FingerprintSHA256(key)
	if c.connection.HostKey == "" {
		c.connection.HostKey = fingerprint
	} else if fingerprint != c.connection.HostKey {
		return fmt.Errorf("host key changed from %s to %s", c.connection.HostKey, fingerprint)
	}
	return nil
}

// openChannel opens a session channel. The returned Go channel gets its exit status,
// or "" if there is none, when the server has closed it.
func (c *sshClient) openChannel() (ssh.Channel, <-chan string, error) {
	channel, requests, err := c.conn.OpenChannel("session", nil)
	if _, isRefusal := errors.AsType[*ssh.OpenChannelError](err); isRefusal {
		return nil, nil, flagError{cause: history.CauseRefused, error: err}
	} else if err != nil {
		return nil, nil, err
	}
	closed := make(chan string, 1)
	go func() {
		exitStatus := ""
		for request := range requests {
			var payload struct{ Status uint32 }
			if request.Type == "exit-status" && ssh.Unmarshal(request.Payload, &payload) == nil {
				exitStatus = fmt.Sprint(payload.Status)
			}
			_ = request.Reply(false, nil) // A failed connection shows in the next read.
		}
		closed <- exitStatus
	}()
	return channel, closed, nil
}

func sendRequest(channel ssh.Channel, name string, payload []byte) error {
	isAccepted, err := channel.SendRequest(name, true, payload)
	if err == nil && !isAccepted {
		return newFlagError(history.CauseRefused, "the server refused the %s request", name)
	}
	return err
}

// runCommand records an exchange whose command is label.
func (c *sshClient) runCommand(label, command, stdin string) (string, error) {
	var exitStatus string
	output, err := c.runExchange(history.KindCommand, label, func() (string, error) { return c.executeCommand(command, stdin, &exitStatus) })
	c.connection.Exchanges[len(c.connection.Exchanges)-1].ExitStatus = exitStatus
	return output, err
}

func (c *sshClient) executeCommand(command, stdin string, exitStatus *string) (string, error) {
	channel, closed, err := c.openChannel()
	if err != nil {
		return "", err
	}
	c.wire.pinNextWrite()
	if err := sendRequest(channel, "exec", ssh.Marshal(struct{ Command string }{command})); err != nil {
		return "", err
	}
	if stdin != "" {
		// A shell may exit before it has read its input. The reply shows why.
		_, _ = io.WriteString(channel, stdin)
		_ = channel.CloseWrite()
	}
	// A channel's only read error is io.EOF, also when its connection fails.
	var output bytes.Buffer
	_, _ = io.CopyN(&output, channel, 1)
	c.wire.markFirstByte()
	if size, _ := io.CopyN(&output, io.MultiReader(channel, channel.Stderr()), maxReplySize); size == maxReplySize {
		return "", newFlagError(history.CauseGenerator, "the reply exceeds %d bytes", maxReplySize)
	}
	*exitStatus = <-closed
	return output.String(), c.wire.checkOpen()
}

func (c *sshClient) uploadFile(ctx context.Context, path string, size int64) error {
	var files *sftp.Client
	checksum := crc32.NewIEEE()
	if _, err := c.runExchange(history.KindTransfer, "", func() (_ string, err error) {
		if files, err = c.startSFTP(); err == nil {
			err = c.writeFile(files, path, io.TeeReader(newPayloadReader(ctx, c.session, size), checksum))
		}
		if err != nil && !errors.Is(err, errRunEnded) && c.wire.checkOpen() == nil {
			return "", flagError{cause: history.CauseRefused, error: err}
		}
		return "", err
	}); err != nil {
		return err
	}
	transfer := &c.connection.Exchanges[len(c.connection.Exchanges)-1]
	transfer.PayloadSize, transfer.PayloadChecksum = size, checksum.Sum32()
	// Closing the channel is a round trip of its own, after the transfer's reply.
	_, err := c.runExchange(history.KindSetup, "", func() (string, error) {
		c.wire.pinNextWrite()
		return "", errors.Join(files.Close(), c.wire.checkOpen())
	})
	return err
}

func (c *sshClient) startSFTP() (*sftp.Client, error) {
	channel, _, err := c.openChannel()
	if err != nil {
		return nil, err
	}
	if err := sendRequest(channel, "subsystem", ssh.Marshal(struct{ Name string }{"sftp"})); err != nil {
		return nil, err
	}
	return sftp.NewClientPipe(channel, channel)
}

func (c *sshClient) writeFile(files *sftp.Client, path string, payload io.Reader) error {
	const outstandingRequestLimit = 16
	file, err := files.Create(path)
	if err != nil {
		return err
	}
	digest := sha256.New()
	if _, err := file.ReadFromWithConcurrency(io.TeeReader(payload, digest), outstandingRequestLimit); err != nil {
		return err
	}
	c.variables[workload.VariableUploadSHA256] = hex.EncodeToString(digest.Sum(nil))
	c.wire.pinNextWrite()
	return file.Close()
}

func (c *sshClient) close() {
	if c.passwords != nil {
		close(c.passwords)
		<-c.handshakeDone
	}
}
