package visits

import (
	"encoding/hex"
	"net"
	"net/netip"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
)

const readRegister = "000100000006010300000001"

// dial opens count connections that last until the test ends.
func (v visitor) dial(count int) (sockets []net.Conn) {
	v.t.Helper()
	testenv.RequireRoot(v.t)
	attacker, err := v.OpenNamespace(lab.AttackerNamespace)
	testenv.RequireNoError(v.t, err)
	defer attacker.Close()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: v.source.AsSlice()}, Timeout: clientTimeout}
	testenv.RequireNoError(v.t, namespace.Run(attacker, func() error {
		for range count {
			socket, err := dialer.Dial("tcp", netip.AddrPortFrom(v.Address, v.Port).String())
			if err != nil {
				return err
			}
			v.t.Cleanup(func() { socket.Close() })
			_ = socket.SetDeadline(time.Now().Add(clientTimeout)) // The socket is open.
			sockets = append(sockets, socket)
		}
		return nil
	}))
	return sockets
}

// exchangeFrame takes and returns hexadecimal text.
func (v visitor) exchangeFrame(socket net.Conn, request string) string {
	v.t.Helper()
	frame, err := hex.DecodeString(request)
	testenv.RequireNoError(v.t, err)
	_, err = socket.Write(frame)
	testenv.RequireNoError(v.t, err)
	reply := make([]byte, 512)
	length, err := socket.Read(reply)
	testenv.RequireNoError(v.t, err)
	return hex.EncodeToString(reply[:length])
}

func (v visitor) runMbpoll(values ...string) string {
	return runCommand(v.newCommand("mbpoll", append([]string{"-1", "-o", "10", "-r", "1", v.Address.String()}, values...)...), "")
}

func checkRegistersAreShared(v visitor) {
	socket := v.dial(1)[0]
	v.exchangeFrame(socket, "00010000000601060000000b")
	expectContains(v.t, v.runMbpoll(), "[1]: \t11")
	v.runMbpoll("4660")
	expectEqual(v.t, v.exchangeFrame(socket, readRegister), "0001000000050103021234")
	if reply := v.exchangeFrame(v.withSource(1).dial(1)[0], readRegister); reply == "0001000000050103021234" {
		v.t.Error("another source read the visit's register value")
	}
}

// Frames of S7comm.
const (
	connect   = "0300001611e00000000100c0010ac1020100c2020102"
	setUp     = "0300001902f08032010000000000080000f0000001000101e0"
	readWord  = "0300001f02f080320100000001000e00000401120a10020002000184000000"
	writeWord = "0300002502f080320100000002000e00060501120a10020002000184000000" + "00040010"
)

func checkDataBlockIsShared(v visitor) {
	sockets := v.dial(2)
	for _, socket := range sockets {
		v.exchangeFrame(socket, connect)
		v.exchangeFrame(socket, setUp)
		v.exchangeFrame(socket, readWord)
	}
	for index, value := range []string{"1234", "5678"} {
		v.exchangeFrame(sockets[index], writeWord+value)
		expectContains(v.t, v.exchangeFrame(sockets[1-index], readWord), "ff040010"+value)
	}
}
