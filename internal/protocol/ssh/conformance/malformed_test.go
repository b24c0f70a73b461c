package conformance

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/protocol/ssh/kex"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/sshtest"
	"decoysplice/internal/protocol/ssh/wire"
)

var (
	handshakeCount = flag.Int("handshakes", 300, "number of generated handshakes")
	firstSeed      = flag.Int("first-seed", 0, "seed of the first generated handshake")
)

func TestMalformedHandshakes(t *testing.T) {
	requireServers(t)
	for seed := *firstSeed; seed < *firstSeed+*handshakeCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
			if stockServers.compareServers(t, g.generateScript()); t.Failed() {
				t.Logf("input: %q", g.inputs)
			}
		})
	}
}

// generator derives malformed conversations from valid ones.
type generator struct {
	*rand.Rand
	inputs [][]byte
}

func chooseValue[T any](g *generator, values ...T) T { return values[g.IntN(len(values))] }

func (g *generator) generateScript() func(*probe) {
	switch share := g.IntN(100); {
	case share < 15:
		g.inputs = [][]byte{g.mutateBytes([]byte(g.generateVersion()))}
		return scriptText(string(g.inputs[0]))
	case share < 30:
		g.inputs = [][]byte{g.generateFraming()}
		return scriptText(versionLine + string(g.inputs[0]))
	case share < 60:
		g.inputs = g.mutateSequence(g.generateKeyExchange())
		return scriptCleartext(g.inputs...)
	case share < 65:
		return g.generateCorruptCiphertext()
	case share < 85:
		g.inputs = g.mutateSequence(g.generateAuthentication())
		return scriptBeforeLogin(g.inputs...)
	default:
		g.inputs = g.mutateSequence(g.generateChannelTraffic())
		return scriptAfterLogin(append([][]byte{openSession, encodeRequest("exec", "sleep 120")}[:g.IntN(3)], g.inputs...)...)
	}
}

func (g *generator) generateBytes(size int) []byte {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(g.Uint32())
	}
	return data
}

func (g *generator) mutateBytes(data []byte) []byte {
	data = bytes.Clone(data)
	index, value := g.IntN(len(data)), chooseValue(g, 0, 1, 0x7f, 0x80, 0xff, ',', ' ', '-', '+', '9', '\r', '\n', byte(g.Uint32()))
	switch g.IntN(6) {
	case 0:
		return data[:index+1]
	case 1:
		return append(data, g.generateBytes(1+g.IntN(8))...)
	case 2:
		return slices.Insert(data, index, value)
	case 3:
		data[index] = value
	default:
		data[index] ^= 1 << g.IntN(8)
	}
	return data
}

func (g *generator) mutateSequence(payloads [][]byte) [][]byte {
	for range 1 + g.IntN(2) {
		switch index, other := g.IntN(len(payloads)), g.IntN(len(payloads)); g.IntN(6) {
		case 0:
			payloads = slices.Insert(payloads, index, payloads[other])
		case 1:
			payloads = slices.Insert(payloads, index, append([]byte{byte(g.IntN(chooseValue(g, 8, 35, 101, 256)))}, g.generateBytes(g.IntN(9))...))
		case 2:
			payloads = slices.Insert(payloads, index, chooseValue(g, encode(wire.Ignore, "x"), encode(wire.Debug, true, "x", ""),
				encode(wire.Unimplemented, 0), encode(wire.Disconnect, 11, "", ""), encode(wire.ExtInfo, 0), encode(wire.NewKeys), serviceRequest))
		default:
			payloads[index] = g.mutateBytes(payloads[index])
		}
	}
	return payloads
}

func (g *generator) generateVersion() string {
	return "SSH-" + chooseValue(g, "2.0", "2.0", "2.0", "1.99", "1.5", "02.7", "4294967298.0") + "-" +
		chooseValue(g, "x", "OpenSSH_9.2 comment", "OpenSSH_6.5", "OpenSSH_6.6.1", "PuTTY_Release_0.63", "WinSCP_release_5.7.4", "Probe-1", "SSH_Version_Mapper") +
		chooseValue(g, "\r\n", "\n", "\r\r\n")
}

func (g *generator) generateFraming() (data []byte) {
	client, payloads := sshtest.NewClient(nil), g.generateKeyExchange()
	mutatedIndex := g.IntN(len(payloads))
	for index, payload := range payloads {
		sealed := client.SealPackets(payload)
		if headerSize := packet.HeaderSize + 1; index == mutatedIndex {
			sealed = append(g.mutateBytes(sealed[:headerSize]), sealed[headerSize:]...)
		}
		data = append(data, sealed...)
	}
	return data
}

func (g *generator) generateKeyExchange() [][]byte {
	method := chooseValue(g, kex.Methods...).Name
	methods := chooseValue(g, "", "", "", "", "", "unknown,", "kex-strict-s-v00@openssh.com,") + method +
		chooseValue(g, "", ",kex-strict-c-v00@openssh.com")
	payloads := [][]byte{sshtest.EncodeKexInit(methods, chooseValue(g, packet.Ciphers...).Name, g.IntN(5) == 0)}
	value := g.generateBytes(chooseValue(g, 32, 32, 32, 0, 1, 255, 1025))
	switch {
	case method == groupExchange:
		sizes := []int{0, 0, 0}
		for index := range sizes {
			sizes[index] = chooseValue(g, 0, 1024, 2048, 2500, 3072, 4096, 5000, 7000, 8192, 9000, 1<<31)
		}
		slices.Sort(sizes)
		return append(payloads, encode(wire.KexGexRequest, sizes[0], sizes[1], sizes[2]), encode(wire.KexGexInit, value), encode(wire.NewKeys))
	case strings.HasPrefix(method, "sntrup"):
		value = g.generateBytes(1190)
	case method == "ecdh-sha2-nistp256":
		key := getHostKey(1).PublicKey().Marshal()
		value = key[len(key)-65:]
	}
	return append(payloads, encode(wire.KexDHInit, value), encode(wire.NewKeys))
}

func (g *generator) generateCorruptCiphertext() func(*probe) {
	methods, cipher, position := chooseValue(g, sshtest.PlainMethods, sshtest.StrictMethods), chooseValue(g, packet.Ciphers...), g.Int()
	return func(p *probe) {
		p.checkError(p.ExchangeKeys(methods, cipher))
		p.sendEach(serviceRequest)
		data := p.SealPackets(wrongPassword)
		data[position/8%len(data)] ^= 1 << (position % 8)
		_, _ = p.Conn.Write(data)
		_ = p.Conn.(*net.TCPConn).CloseWrite()
		p.observeUntil(0)
	}
}

func (g *generator) generateAuthentication() [][]byte {
	key, rsaKey := getUserKey().PublicKey().Marshal(), getHostKey(0).PublicKey().Marshal()
	payloads := [][]byte{serviceRequest}
	for range 1 + g.IntN(7) {
		payloads = append(payloads, chooseValue(g, wrongPassword, encodeAuth("none"), encodeAuth("password", true, "old", "new"),
			sshtest.EncodePassword(chooseValue(g, "root:style", "root/role", "other", ""), ""),
			encodeAuth("keyboard-interactive", "", ""), encodeAuth("hostbased"), encodeAuth("gssapi-with-mic", 0),
			encodeAuth("publickey", false, "ssh-ed25519", key), encodeAuth("publickey", true, "ssh-ed25519", key, "signature"),
			encodeAuth("publickey", false, chooseValue(g, "ssh-rsa", "rsa-sha2-256"), rsaKey),
			encodeAuth(hostBound, true, "ssh-ed25519", key, key, "signature"), encode(byte(60+g.IntN(7)), 0)))
	}
	return payloads
}

func (g *generator) generateChannelTraffic() (payloads [][]byte) {
	for range 1 + g.IntN(5) {
		payloads = append(payloads, chooseValue(g, openSession, encode(wire.ChannelOpen, "x11", 1, 1, 1), validPassword,
			encode(wire.ChannelData, 0, "data"), encode(wire.ChannelExtendedData, 0, 1, "data"), encode(wire.ChannelEOF, 0),
			encode(wire.ChannelWindowAdjust, 0, chooseValue(g, 1, 1<<32-1)), encode(wire.ChannelClose, 1), encode(wire.ChannelSuccess, 0),
			encode(wire.ChannelOpenConfirmation, 0, 0, 0, 0), encode(wire.GlobalRequest, "keepalive@openssh.com", true),
			encode(wire.GlobalRequest, "hostkeys-prove-00@openssh.com", true, "key"), encode(wire.GlobalRequest, "cancel-tcpip-forward", true, "", 80),
			encodeRequest("env", chooseValue(g, "LANG", "LC_ALL", "PATH"), "C"), encodeRequest("window-change", 80, 24, 0, 0),
			encodeRequest("pty-req", "xterm", 80, 24, 0, 0, "\x35\x00\x00\x00\x01\x00"), encodeRequest("subsystem", "other"),
			encodeRequest("signal", "WINCH"), encodeRequest("break", 100), encodeRequest("keepalive@openssh.com")))
	}
	return payloads
}
