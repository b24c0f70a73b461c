package visit

import (
	"context"
	"errors"
	"testing"
	"time"
)

// The owners keep the memberships of a killed proxy, which answer nothing, for a takeover.
func TestLoginDoesNotWaitForTheHandshakeOfAKilledProxy(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		writer, _ := c.enterVisit(t, newBinding(0))
		commitDeltas(t, writer, 1)
		leaveVisit(writer)
		time.Sleep(time.Second)

		binding := newBinding(0)
		binding.SessionID = "handshake"
		for _, name := range c.rankOwnerNames() {
			conn := c.owners[name].Join(binding)
			defer time.AfterFunc(10*time.Second, func() { conn.Close() }).Stop()
		}
		startTime := time.Now()
		reader, state := c.enterVisit(t, newBinding(0))
		defer leaveVisit(reader)
		if delay := time.Since(startTime); delay > time.Second || state.Version != 1 {
			t.Errorf("the login got version %d after %s, expected 1 within 1s", state.Version, delay)
		}
	})
}

func TestDismissalFreesTheTokenOfALostProxy(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		binding := newBinding(0)
		binding.SessionID, binding.Proxy = "handshake", "proxy-1"
		startTime := time.Now()
		time.Sleep(time.Second)
		for _, name := range c.rankOwnerNames() {
			defer c.owners[name].Join(binding).Close()
		}
		time.Sleep(time.Second)
		for _, step := range []struct {
			proxyName   string
			lossTime    time.Time
			expectedErr error
		}{{"proxy-2", time.Now(), ErrLocked}, {"proxy-1", startTime, ErrLocked}, {"proxy-1", time.Now(), nil}} {
			login := c.proxies[0].Join(newBinding(0), func(*Member) {})
			time.AfterFunc(time.Second, func() { c.proxies[0].DismissProxy(t.Context(), step.proxyName, step.lossTime) })
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			_, err := login.Enter(ctx)
			cancel()
			leaveVisit(login)
			if !errors.Is(err, step.expectedErr) {
				t.Errorf("Enter returned %v after the loss of %s at %s, expected %v", err, step.proxyName, step.lossTime.Sub(startTime), step.expectedErr)
			}
		}
	})
}
