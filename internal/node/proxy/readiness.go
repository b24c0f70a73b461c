package proxy

import (
	"context"
	"fmt"
	"time"

	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/generic"
)

const (

	// poolTimeout is how long a new proxy reports that it is not ready, if a
	// pool has no decoy at all.
	poolTimeout = time.Minute
	// outageTimeout is how long a new connection waits for two capture machines.
	// It is neither acknowledged nor answered meanwhile.
	outageTimeout = 10 * time.Second
	// waitingLimit bounds those connections.
	waitingLimit          = 2048
	readinessPollInterval = 20 * time.Millisecond
)

// startTimeout is how long a new proxy delays sessions for the decoys of a
// vote. After a power loss, decoy hosts return one by one.
var startTimeout = failpoint.Override("proxy-start-timeout", 5*time.Second)

// isReady reports whether the proxy accepts new sessions.
func (s *server) isReady() bool {
	return s.hasStarted() && !s.isStopping.Load() && !s.identities.IsCold() && s.member.GetIdentityConflict().Check() == nil && s.decoys.IsConnected() && s.capture.Available()
}

// checkServices reports a service on which no session can start. Switches ignore
// that, since the proxy still serves the others.
func (s *server) checkServices() error {
	current := s.settings.Load()
	for _, service := range current.deployment.Services {
		for port, protocolName := range service.Ports {
			if protocolName == generic.RawName && !current.hasRawDecoys[service.Persona] {
				continue
			}
			if protocolName = current.deployment.GetDecoyProtocol(protocolName); !s.decoys.HasAvailableDecoy(protocol.Cheap, service.Persona, protocolName) {
				return fmt.Errorf("no cheap %s decoy of the persona %q is available for port %s", protocolName, service.Persona, port)
			}
		}
	}
	return nil
}

// hasStarted waits for all pools only at start-up, so that an outage of one pool
// does not stop the others.
func (s *server) hasStarted() bool {
	if s.started.Load() {
		return true
	}
	if uptime := time.Since(s.startTime); s.decoys.IsReadyForVotes() || uptime > startTimeout && s.decoys.Ready() || uptime > poolTimeout {
		s.started.Store(true)
	}
	return s.started.Load()
}

// waitUntilServing delays a new connection through a short outage, and reports
// whether the log is available. A switch sends connections to a proxy that is
// not ready if no proxy is.
func (s *server) waitUntilServing(ctx context.Context) bool {
	isServing := func() bool {
		return s.capture.Available() && (s.hasStarted() || time.Since(s.startTime) > startTimeout)
	}
	if isServing() {
		return true
	}
	defer s.waitingCount.Add(-1)
	if s.waitingCount.Add(1) <= waitingLimit {
		ctx, cancel := context.WithTimeout(ctx, outageTimeout)
		defer cancel()
		for !isServing() && ctx.Err() == nil {
			sleep.For(ctx, readinessPollInterval)
		}
	}
	return s.capture.Available()
}
