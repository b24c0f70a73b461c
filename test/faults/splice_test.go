package faults_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"net"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
)

func TestSplicedClientGetsItsReplyAfterTheLossOfItsSwitch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{SwitchCount: 2, Sessions: config.Sessions{PacketSplice: true}})
	c.routeThroughSwitch(1)
	spliced := c.startSession(sender, trigger)
	testenv.RequireNoError(t, spliced.Conn.(*net.TCPConn).SetKeepAlive(false))
	testenv.WaitUntil(t, "the session is spliced", func() bool {
		var listed struct{ ID string }
		return json.Unmarshal(c.RunCLI(t, "sessions", "list", "--json"), &listed) == nil &&
			bytes.Contains(c.RunCLI(t, "sessions", "show", listed.ID), []byte("packet splice started"))
	})
	c.requireOutputAfter([]*client{spliced}, recipient, func() {
		testenv.RequireNoError(t, errors.Join(c.Partition("switch-1"), c.Kill("switch-1")))
		c.routeThroughSwitch(2)
	})
}
