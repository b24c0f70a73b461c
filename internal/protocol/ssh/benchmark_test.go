package ssh

import (
	"context"
	"net"
	"runtime"
	"testing"

	xssh "golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/sshtest"
	"decoysplice/internal/protocol/ssh/wire"
)

const requestSize, replySize = 64, 256

// benchmarkServers discard stdin, except that they answer a read of requestSize
// bytes. The figures include the same packet-level client and loopback TCP.
var benchmarkServers = []struct {
	name  string
	serve func(net.Conn) error
}{{"adapter", serveWithAdapter}, {"x-crypto", serveWithLibrary}}

func serveWithAdapter(socket net.Conn) error {
	conn, _, err := New().Accept(context.Background(), socket, sshtest.NewHost(nil))
	reply := []protocol.Message{{Channel: 1, Kind: shell.KindData, Data: make([]byte, replySize)}}
	for err == nil {
		var input protocol.Message
		input, err = conn.Read()
		if conn.(protocol.FlowController).Consume(input); len(input.Data) == requestSize {
			err = conn.Write(reply...)
		}
	}
	return err
}

func serveWithLibrary(socket net.Conn) error {
	_, opened, err := acceptWithLibrary(socket)
	if err != nil {
		return err
	}
	channel, requests, err := (<-opened).Accept()
	if err == nil {
		err = (<-requests).Reply(true, nil)
	}
	for buffer := make([]byte, replySize); err == nil; {
		var count int
		if count, err = channel.Read(buffer); count == requestSize {
			_, err = channel.Write(buffer[:replySize])
		} else if count == replySize {
			buffer = make([]byte, maxChannelPacketSize)
		}
	}
	return err
}

func acceptWithLibrary(socket net.Conn) (xssh.Conn, <-chan xssh.NewChannel, error) {
	signer, err := xssh.NewSignerFromSigner(sshtest.GetIdentity().HostKeys[2])
	if err != nil {
		return nil, nil, err
	}
	config := &xssh.ServerConfig{PasswordCallback: func(xssh.ConnMetadata, []byte) (*xssh.Permissions, error) { return nil, nil }}
	config.AddHostKey(signer)
	conn, opened, _, err := xssh.NewServerConn(socket, config)
	return conn, opened, err
}

func startBenchmarkSession(b *testing.B, serve func(net.Conn) error, cipher packet.Cipher) *sshtest.Client {
	clientSocket, serverSocket := createSocketPair(b)
	runAsync(func() error {
		defer serverSocket.Close()
		return serve(serverSocket)
	})
	client := sshtest.NewClient(clientSocket)
	testenv.RequireNoError(b, client.ExchangeKeys(sshtest.StrictMethods, cipher))
	s := testSession{t: b, client: client}
	s.receiveReply(wire.ChannelOpenConfirmation,
		encode(wire.ServiceRequest, authService), sshtest.EncodePassword(sshtest.User, sshtest.Password), encodeOpen(0, 1<<31))
	s.receiveReply(wire.ChannelSuccess, encodeRequest(0, "exec", "cat"))
	return client
}

func runWithEachCipher(b *testing.B, run func(*testing.B, *sshtest.Client)) {
	for _, cipher := range []packet.Cipher{packet.Ciphers[0], packet.Ciphers[1], packet.Ciphers[4]} {
		for _, server := range benchmarkServers {
			b.Run(cipher.Name+"/"+server.name, func(b *testing.B) { run(b, startBenchmarkSession(b, server.serve, cipher)) })
		}
	}
}

func BenchmarkExchange(b *testing.B) {
	request := encode(wire.ChannelData, 0, make([]byte, requestSize))
	runWithEachCipher(b, func(b *testing.B, client *sshtest.Client) {
		for b.Loop() {
			if reply, err := client.ExchangePackets(wire.ChannelData, request); len(reply) != 8+replySize {
				b.Fatalf("reply of %d bytes with error %v", len(reply), err)
			}
		}
	})
}

func BenchmarkUpload(b *testing.B) {
	request := append(make([]byte, packet.HeaderSize), encode(wire.ChannelData, 0, make([]byte, maxChannelPacketSize))...)
	runWithEachCipher(b, func(b *testing.B, client *sshtest.Client) {
		b.SetBytes(maxChannelPacketSize)
		var sealed []byte
		for window := inputWindowSize; b.Loop(); window -= maxChannelPacketSize {
			for window < maxChannelPacketSize {
				reply, err := client.ReceivePacket()
				testenv.RequireNoError(b, err)
				fields := wire.NewReader(reply[5:])
				window += int(fields.ReadUint32())
			}
			sealed = client.Output.SealPacket(append(sealed[:0], request...), 0)
			if _, err := client.Conn.Write(sealed); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func BenchmarkLogin(b *testing.B) {
	sshtest.GetIdentity()
	for _, server := range benchmarkServers {
		b.Run(server.name, func(b *testing.B) {
			for b.Loop() {
				startBenchmarkSession(b, server.serve, packet.Ciphers[0]).Conn.Close()
			}
		})
	}
}

// Run it with -benchtime 1000x: all its sessions stay open.
func BenchmarkIdleMemory(b *testing.B) {
	measureMemory := func() float64 {
		var statistics runtime.MemStats
		for range 3 { // Pools and stacks shrink gradually.
			runtime.GC()
		}
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	for _, server := range benchmarkServers {
		b.Run(server.name, func(b *testing.B) {
			initialSize, initialCount := measureMemory(), runtime.NumGoroutine()
			for b.Loop() {
				startBenchmarkSession(b, server.serve, packet.Ciphers[0])
			}
			b.ReportMetric((measureMemory()-initialSize)/float64(b.N), "bytes/session")
			b.ReportMetric(float64(runtime.NumGoroutine()-initialCount)/float64(b.N), "goroutines/session")
		})
	}
}
