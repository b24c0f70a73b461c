package visits

import (
	"testing"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func TestUnreadOutputBeyondTheProxysLimitClosesOnlyItsConnections(t *testing.T) {
	t.Parallel()
	const connectionCount, channelCount = 6, 8
	failpoints := labtest.BuildWithFailpoints(t)
	failpoints.Override("total-buffer-limit", 512<<10)
	v := startCluster(t, lab.Options{Binary: failpoints.Binary, ProxyCount: 1, AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	shell := v.openClient()
	shell.expectLine("echo up", "up")
	settings := &ssh.ClientConfig{User: v.User, Auth: []ssh.AuthMethod{ssh.Password(v.Password)}, HostKeyCallback: ssh.InsecureIgnoreHostKey()}
	for index := range connectionCount {
		conn, _, _, err := ssh.NewClientConn(v.withSource(1 + index).dial(1)[0], v.Address.String(), settings)
		testenv.RequireNoError(t, err)
		for range channelCount {
			// An error means that the connection has been closed already.
			if channel, _, err := conn.OpenChannel("session", nil); err == nil {
				_, _ = channel.SendRequest("exec", false, ssh.Marshal(struct{ Command string }{"yes"}))
			}
		}
	}
	v.waitForGauge("proxy-1", "sessions_active", 1)
	shell.expectLine("echo still up", "still up")
}
