package micro

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/pkg/sftp"
	"golang.org/x/crypto/ssh"

	"decoysplice/internal/lab"
)

const uploadPath = "/tmp/upload"

// sshClient has a shell without a terminal.
type sshClient struct {
	conn  *ssh.Client
	shell ssh.Channel
}

func dialSSH(conn net.Conn, user, password, cipher string) (*ssh.Client, error) {
	secured, channels, requests, err := ssh.NewClientConn(conn, "", &ssh.ClientConfig{
		Config: ssh.Config{Ciphers: []string{cipher}, KeyExchanges: []string{ssh.KeyExchangeCurve25519}},
		User:   user, Auth: []ssh.AuthMethod{ssh.Password(password)},
		HostKeyAlgorithms: []string{ssh.KeyAlgoED25519}, HostKeyCallback: ssh.InsecureIgnoreHostKey(),
	})
	if err != nil {
		return nil, err
	}
	return ssh.NewClient(secured, channels, requests), nil
}

func connectSSH(cipher string) connectFunc {
	return func(conn net.Conn, service lab.Service) (_ client, err error) {
		var c sshClient
		if c.conn, err = dialSSH(conn, service.User, service.Password, cipher); err != nil {
			return nil, err
		}
		// A shell that is the first program would print the message of the day.
		if _, err = c.executeCommand("true"); err == nil {
			c.shell, err = c.startProgram("shell", nil)
		}
		return c, err
	}
}

func (c sshClient) startProgram(requestType string, request []byte) (ssh.Channel, error) {
	channel, requests, err := c.conn.OpenChannel("session", nil)
	if err != nil {
		return nil, err
	}
	go ssh.DiscardRequests(requests)
	_, err = channel.SendRequest(requestType, true, request)
	return channel, err
}

func (c sshClient) executeCommand(command string) ([]byte, error) {
	channel, err := c.startProgram("exec", ssh.Marshal(struct{ Command string }{command}))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(channel)
}

// runExchange sends 64 bytes and receives 59.
func (c sshClient) runExchange(number int) error {
	request := fmt.Appendf(nil, "echo %058d\n", number)
	return checkReply(c.shell, request, request[len("echo "):])
}

func (c sshClient) uploadPayload(content *payload) error {
	const outstandingRequestLimit = 64
	files, err := sftp.NewClient(c.conn)
	if err != nil {
		return err
	}
	file, err := files.Create(uploadPath)
	if err != nil {
		return err
	}
	_, err = file.ReadFromWithConcurrency(bytes.NewReader(content.data), outstandingRequestLimit)
	if err := errors.Join(err, file.Close(), files.Close()); err != nil {
		return err
	}
	reply, err := c.executeCommand("sha256sum " + uploadPath)
	if expected := formatDigest(content.digest); err == nil && string(reply) != expected {
		return fmt.Errorf("sha256sum printed %q, expected %q", reply, expected)
	}
	return err
}

func formatDigest(digest [32]byte) string { return fmt.Sprintf("%x  %s\n", digest, uploadPath) }
