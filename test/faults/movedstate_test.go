package faults_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
	"decoysplice/internal/protocol/modbus"
)

// The first session uses the rule's rate up on proxy-1, but not on proxy-2.
func TestMovedSessionStaysLimitedByItsRule(t *testing.T) {
	t.Parallel()
	const limitedRules = "version: 1\nhold_timeout_ms: 40000\nescalate_unsupported: false\nescalate: {smtp: [{pattern: 'trigger|limited', rate: 1/d}]}\n"
	const cheapReply = "250 2.0.0 Ok"
	c := startCluster(t, "smtp", lab.Options{Rules: []byte(limitedRules)})
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	testenv.RequireNoError(t, c.startSession(trigger).Close())
	limited := c.startSession(exchange{"NOOP limited", cheapReply})
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	testenv.RequireNoError(t, limited.runExchanges(exchange{trigger.command, cheapReply}))
}

// The first connection of a visit reserves its token, which the paused proxy never gives up.
func TestSilentConnectionDoesNotWaitForItsFormerProxy(t *testing.T) {
	t.Parallel()
	const replySize = 11
	c := startCluster(t, "modbus", lab.Options{ReturnTTL: time.Hour, Sessions: config.Sessions{LeaseGracePeriod: 10 * time.Minute}})
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	conn, err := c.dialService(replyTimeout)
	testenv.RequireNoError(t, err)
	c.waitForCheckpoints(1)
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	testenv.RequireNoError(t, errors.Join(c.Pause("proxy-1"), conn.SetDeadline(time.Now().Add(20*time.Second))))
	_, err = conn.Write(modbus.NewRequest(1, 1, []byte{3, 0, 0, 0, 1}).Data)
	testenv.RequireNoError(t, err)
	_, err = io.ReadFull(conn, make([]byte, replySize))
	testenv.RequireNoError(t, errors.Join(err, c.Resume("proxy-1")))
}

// The adapter has an incomplete line, so no attempt at a splice can succeed. The paused standby would
// keep an attempt from restoring the checkpoint that it has withdrawn.
func TestSessionThatCannotBeSplicedKeepsItsCheckpoint(t *testing.T) {
	t.Parallel()
	sessions := synchronousStandby
	sessions.PacketSplice = true
	c := startCluster(t, "smtp", lab.Options{Sessions: sessions})
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	session := c.startSession(sender)
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	c.waitForCheckpoints(1)
	_, err := io.WriteString(session, trigger.command+"\r\n"+recipient.command)
	testenv.RequireNoError(t, errors.Join(err, session.readReply(trigger)))
	c.silenceClients([]*client{session})
	testenv.RequireNoError(t, c.Pause("proxy-2"))
	time.Sleep(time.Second) // The delay between attempts is shorter at first.
	testenv.RequireNoError(t, errors.Join(c.Kill("proxy-1"), c.Resume("proxy-2"), session.runExchanges(exchange{reply: recipient.reply})))
}
