package packet_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/textproto"
	"os"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab/labtest"
	"decoysplice/internal/protocol/s7comm"
)

func TestPacketSplice(t *testing.T) {
	t.Parallel()
	for _, mode := range gateModes {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			running := startLab(t, config.Sessions{AckGate: mode, PacketSplice: true})
			// These read the whole log many times, so they precede the uploads.
			t.Run("eligibility", func(t *testing.T) {
				for name, check := range map[string]func(*testing.T, *labtest.Lab){
					"STARTTLS": checkTLS, "s7comm": checkSplicedS7, "translation": checkTranslatedSession, "concurrent input": checkConcurrentInput,
				} {
					t.Run(name, func(t *testing.T) {
						t.Parallel()
						check(t, running)
					})
				}
			})
			t.Run("IPv4", func(t *testing.T) { checkSplicedSession(t, running, false, false) })
			t.Run("IPv6", func(t *testing.T) { checkSplicedSession(t, running, true, false) })
			t.Run("lossy", func(t *testing.T) { checkSplicedSession(t, running, false, true) })
			t.Run("modbus", func(t *testing.T) { checkSplicedModbus(t, running) })
			t.Run("paused capture node", func(t *testing.T) { checkPausedCaptureNode(t, running, dialSpliced(t, running, false)) })
			// Either fault makes the lab unusable.
			killedName := map[config.GateMode]string{config.GateEBPF: proxyName, config.GateNFQueue: "agent-1"}[mode]
			t.Run("killed "+killedName, func(t *testing.T) { checkKilledNode(t, running, killedName) })
		})
	}
}

func dialSpliced(t testing.TB, running *labtest.Lab, useIPv6 bool) *client {
	c := dialService(t, running, "smtp", useIPv6)
	c.runCommand(t, trigger, 250)
	waitForEvent(t, running, c, "splice")
	return c
}

func checkSplicedSession(t *testing.T, running *labtest.Lab, useIPv6, isLossy bool) {
	packets := startTrace(t, running)
	if isLossy {
		injectLoss(t, running)
	}
	c := dialSpliced(t, running, useIPv6)
	c.runEcho(t)
	lockstepSize := c.sent.Len()
	if !isLossy {
		c.runReorderedCommands(t, running)
	}
	c.runUpload(t)
	c.runDuplex(t)
	c.endSession(t)
	packets.flushFile(t)
	checkHeaders(t, packets, c, lockstepSize, isLossy)

	log := waitForEvent(t, running, c, "close")
	requireNoEarlyAck(t, packets, c, log)
	requireCompleteLog(t, c, log)
	_, transcript, _ := bytes.Cut(running.RunCLI(t, "sessions", "show", log.id.String()), []byte("packet splice started"))
	if !bytes.Contains(running.RunCLI(t, "sessions", "list", "--json", "--command", "QUIT"), []byte(log.id.String())) {
		t.Error("a search does not find the command after the splice")
	}
	for _, expected := range []string{"> QUIT", "< 221 ", "both sides closed"} {
		if !bytes.Contains(transcript, []byte(expected)) {
			t.Errorf("the transcript lacks %q after the splice, and ends with %q", expected, transcript[max(0, len(transcript)-200):])
		}
	}
}

// checkSplicedModbus has the server return what it received, under loss.
func checkSplicedModbus(t *testing.T, running *labtest.Lab) {
	c := dialService(t, running, "modbus", false)
	c.writeRegisters(t, 1)
	waitForEvent(t, running, c, "splice")
	injectLoss(t, running)
	c.writeRegisters(t, 10000)
	if !bytes.Equal(c.sent.Bytes(), c.received.Bytes()) {
		t.Error("the replies to write requests differ from the requests")
	}
	c.runDownload(t)
	testenv.RequireNoError(t, c.conn.CloseWrite())
	_, err := io.Copy(io.Discard, c.reader)
	testenv.RequireNoError(t, err)
	requireCompleteLog(t, c, waitForEvent(t, running, c, "close"))
}

// checkTLS requires that TLS works after a splice, and prevents a later one.
func checkTLS(t *testing.T, running *labtest.Lab) {
	runEncrypted := func(c *client) (certificate []byte, log *sessionLog) {
		c.runCommand(t, "STARTTLS", 220)
		secured := tls.Client(c.conn, &tls.Config{InsecureSkipVerify: true})
		replies := textproto.NewReader(bufio.NewReader(secured))
		for _, awaitedEvent := range []string{"commit", "secret"} {
			fmt.Fprint(secured, trigger, "\r\n")
			_, _, err := replies.ReadResponse(250)
			testenv.RequireNoError(t, err)
			waitForEvent(t, running, c, awaitedEvent)
		}
		testenv.RequireNoError(t, errors.Join(c.conn.SetLinger(0), c.conn.Close()))
		return secured.ConnectionState().PeerCertificates[0].Raw, waitForEvent(t, running, c, "close")
	}
	expected, log := runEncrypted(dialService(t, running, "smtp", false))
	if log.hasEvent("splice") {
		t.Error("an encrypted session was spliced")
	}
	if actual, _ := runEncrypted(dialSpliced(t, running, false)); !bytes.Equal(actual, expected) {
		t.Error("the certificate differs after a splice")
	}
}

func checkSplicedS7(t *testing.T, running *labtest.Lab) {
	connectionRequest := []byte{17, 0xe0, 0, 0, 0, 1, 0, 0xc1, 2, 1, 0, 0xc2, 2, 1, 2, 0xc0, 1, 10}
	setupRequest := []byte{2, 0xf0, 0x80, 0x32, 1, 0, 0, 0, 1, 0, 8, 0, 0, 0xf0, 0, 0, 1, 0, 1, 1, 0xe0}
	c := dialService(t, running, "s7comm", false)
	runRequest := func(tpdu []byte) {
		testenv.RequireNoError(t, c.sendText(string(s7comm.NewRequest(tpdu).Data)))
		header, err := c.reader.Peek(4)
		testenv.RequireNoError(t, err)
		_, err = c.reader.Discard(int(header[3]))
		testenv.RequireNoError(t, err)
	}
	runRequest(connectionRequest)
	runRequest(setupRequest)
	waitForEvent(t, running, c, "splice")
	runRequest(setupRequest)
	c.conn.Close()
	requireCompleteLog(t, c, waitForEvent(t, running, c, "close"))
}

// checkTranslatedSession sends a mail first, whose queue id differs in the replay.
func checkTranslatedSession(t *testing.T, running *labtest.Lab) {
	c := dialService(t, running, "smtp", false)
	c.beginMail(t)
	c.runCommand(t, ".", 250)
	c.runCommand(t, trigger, 250)
	dialSpliced(t, running, false) // It takes the time that a splice needs.
	c.endSession(t)
	if log := waitForEvent(t, running, c, "close"); !log.hasEvent("commit") || log.hasEvent("splice") {
		t.Errorf("the events are %+v, expected a commit and no splice", log.events)
	}
}

// checkConcurrentInput sends half commands at times that sweep over the attempts to splice.
func checkConcurrentInput(t *testing.T, running *labtest.Lab) {
	var clients []*client
	var senders sync.WaitGroup
	for index := range 24 {
		c := dialService(t, running, "smtp", index%2 == 0)
		c.runCommand(t, trigger, 250)
		c.sendAck(t)
		clients = append(clients, c)
		senders.Go(func() {
			for _, piece := range []string{"RS", "ET\r\n", "RSET\r\nRS", "ET\r\n"} {
				time.Sleep(time.Duration(index) * 250 * time.Microsecond)
				_ = c.sendText(piece) // A failure shows as a missing reply.
			}
		})
	}
	senders.Wait()
	for _, c := range clients {
		for range 3 {
			c.readReply(t, 250)
		}
		waitForEvent(t, running, c, "splice")
		c.endSession(t)
	}
	for _, c := range clients {
		requireCompleteLog(t, c, waitForEvent(t, running, c, "close"))
	}
}

func checkKilledNode(t *testing.T, running *labtest.Lab, node string) {
	c := dialSpliced(t, running, false)
	testenv.RequireNoError(t, running.Kill(node))
	_ = c.sendText("RSET\r\n") // The connection may have been reset already.
	testenv.RequireNoError(t, running.Restart(node))
	if output, err := io.ReadAll(c.reader); len(output) > 0 || os.IsTimeout(err) {
		t.Errorf("the client read %q and %v, expected only the end of the connection", output, err)
	}
}

// A checkpoint makes the gate drop the FIN of the proxy's socket.
func TestSplicedSessionWithACheckpointGetsItsFIN(t *testing.T) {
	t.Parallel()
	running := startProxies(t, 2, config.Sessions{PacketSplice: true})
	running.RunCLI(t, "drain", "proxy-2", "--wait")
	c := dialService(t, running, "smtp", false)
	testenv.WaitUntil(t, "the session has a checkpoint", func() bool {
		return bytes.Contains(running.RunCLI(t, "metrics", proxyName), []byte("sessions_checkpointed 1\n"))
	})
	c.runCommand(t, trigger, 250)
	waitForEvent(t, running, c, "splice")
	c.endSession(t)
	requireCompleteLog(t, c, waitForEvent(t, running, c, "close"))
}
