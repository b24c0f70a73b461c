package micro

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/pkg/sftp"
	"golang.org/x/crypto/ssh"

	"decoysplice/internal/decoy/full/server/modbus"
	"decoysplice/internal/decoy/full/server/smtp"
	"decoysplice/internal/protocol"
)

// backends holds the servers behind a peer, by port. They discard their errors,
// which the clients report.
var backends = map[uint16]func(net.Conn) error{
	22: serveSSHBackend,
	25: func(conn net.Conn) error {
		return smtp.New(protocol.Binding{Hostname: "mail.example.test"}).Serve(conn)
	},
	502: func(conn net.Conn) error { return modbus.New(protocol.Binding{}).Serve(conn) },
}

func serveConnections(listener net.Listener, serve func(net.Conn) error) error {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer conn.Close()
			_ = serve(conn)
		}()
	}
}

var getHostKey = sync.OnceValues(func() (ssh.Signer, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return ssh.NewSignerFromKey(key)
})

// acceptSSH accepts any password.
func acceptSSH(conn net.Conn) (*ssh.ServerConn, <-chan ssh.NewChannel, error) {
	key, err := getHostKey()
	if err != nil {
		return nil, nil, err
	}
	config := &ssh.ServerConfig{PasswordCallback: func(ssh.ConnMetadata, []byte) (*ssh.Permissions, error) { return &ssh.Permissions{}, nil }}
	config.AddHostKey(key)
	secured, channels, requests, err := ssh.NewServerConn(conn, config)
	if err == nil {
		go ssh.DiscardRequests(requests)
	}
	return secured, channels, err
}

// serveSSHBackend implements the three programs that an sshClient starts.
func serveSSHBackend(conn net.Conn) error {
	_, channels, err := acceptSSH(conn)
	if err != nil {
		return err
	}
	file := &memoryFile{}
	for offered := range channels {
		channel, requests, err := offered.Accept()
		if err != nil {
			return err
		}
		go func() {
			for request := range requests {
				_ = request.Reply(true, nil)
				runProgram(request.Type, channel, file)
			}
		}()
	}
	return nil
}

func runProgram(requestType string, channel ssh.Channel, file *memoryFile) {
	defer channel.Close()
	switch requestType {
	case "subsystem":
		_ = sftp.NewRequestServer(channel, sftp.Handlers{FilePut: file}).Serve()
	case "exec":
		_, _ = io.WriteString(channel, file.formatDigest())
	default:
		for lines := bufio.NewScanner(channel); lines.Scan(); {
			_, _ = fmt.Fprintf(channel, "%s\n", bytes.TrimPrefix(lines.Bytes(), []byte("echo ")))
		}
	}
}

// memoryFile is the only file of an SSH backend connection.
type memoryFile struct {
	mutex sync.Mutex
	data  []byte
}

func (f *memoryFile) Filewrite(*sftp.Request) (io.WriterAt, error) { return f, nil }

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.data = append(f.data, make([]byte, max(int(offset)+len(data)-len(f.data), 0))...)
	return copy(f.data[offset:], data), nil
}

func (f *memoryFile) formatDigest() string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return formatDigest(sha256.Sum256(f.data))
}
