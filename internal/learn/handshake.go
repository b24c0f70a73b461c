package learn

import (
	"context"
	"crypto/rand"
	"net"
	"sync"
	"time"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/persona"
)

// defaultHandshake stands in for a machine whose sshd the learner does not reach.
// The samples are from OpenSSH 9.2 with PAM on Debian 12 (journal/pacing.md).
var defaultHandshake = map[string]persona.Samples{
	string(persona.PhaseBanner):      {17896, 15068, 13457, 12201, 11158, 13324, 10146, 12565},
	string(persona.PhaseKeyExchange): {5410, 5113, 4848, 3735, 5102, 5238, 7440, 7908},
	string(persona.PhaseLoginQuery):  {9134, 9075, 9130, 9203, 9120, 9530, 10504, 9206},
	string(persona.PhaseLogin):       {71237, 71548, 71141, 71843, 71154, 72186},
}

// defaultSQLHandshakes holds samples from PostgreSQL 15 with SCRAM and MariaDB
// 10.11 (journal/coverage.md). A slot's servers cannot be timed, because their
// logins take no password.
var defaultSQLHandshakes = map[string]latencyTable{
	"postgres": {
		string(persona.PhaseBanner):      {2518, 3290, 3735, 2098, 2129, 3595, 2655, 3305},
		string(persona.PhaseLogin):       {1406, 1646, 1923, 1650, 2381, 2027, 1786, 1578},
		string(persona.PhaseFailedLogin): {565, 749, 673, 779, 465, 820, 631, 726},
	},
	"mysql": {
		string(persona.PhaseBanner):      {283, 177, 176, 204, 178, 178, 147, 109},
		string(persona.PhaseLogin):       {205, 139, 137, 148, 128, 124, 162, 169},
		string(persona.PhaseFailedLogin): {314, 275, 244, 199, 225, 183, 156, 269},
	},
}

// SpreadSamples returns samples of the uniform distribution from minimum to maximum.
func SpreadSamples(minimum, maximum time.Duration) persona.Samples {
	const stepCount = 63
	var samples persona.Samples
	for step := range time.Duration(stepCount + 1) {
		samples = append(samples, (minimum + (maximum-minimum)*step/stepCount).Microseconds())
	}
	return samples
}

// timingSocket measures how long the peer takes to respond. The SSH client reads
// and writes from different goroutines.
type timingSocket struct {
	net.Conn
	mutex     sync.Mutex
	writeTime time.Time
	// responseTimes holds, for each read, the time since the write before it.
	responseTimes []time.Duration
}

func (s *timingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	s.writeTime = time.Now()
	s.mutex.Unlock()
	return s.Conn.Write(data)
}

func (s *timingSocket) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.writeTime.IsZero() {
		s.responseTimes, s.writeTime = append(s.responseTimes, time.Since(s.writeTime)), time.Time{}
	}
	return size, err
}

// recordResponse adds the first response time for the banner, and else the latest.
func (s *timingSocket) recordResponse(latencies latencyTable, phase persona.Phase) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := len(s.responseTimes) - 1
	if phase == persona.PhaseBanner {
		index = 0
	}
	latencies.addSample(string(phase), s.responseTimes[index])
}

// measureHandshakes logs in count times and returns the server's version line.
func measureHandshakes(ctx context.Context, endpoint Endpoint, count int, latencies latencyTable) (version string, err error) {
	for ; count > 0 && err == nil; count-- {
		version, err = measureHandshake(ctx, endpoint, latencies)
	}
	return version, err
}

// measureHandshake tries one wrong password first, if endpoint has a password.
func measureHandshake(ctx context.Context, endpoint Endpoint, latencies latencyTable) (version string, err error) {
	conn, err := endpoint.dialServer(ctx)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	socket, attemptCount := &timingSocket{Conn: conn}, 0
	method := ssh.RetryableAuthMethod(ssh.PasswordCallback(func() (string, error) {
		if attemptCount++; attemptCount == 1 {
			socket.recordResponse(latencies, persona.PhaseLoginQuery)
			return rand.Text(), nil
		}
		socket.recordResponse(latencies, persona.PhaseFailedLogin)
		return endpoint.Password, nil
	}), 2)
	if endpoint.Password == "" {
		signer, err := ssh.ParsePrivateKey(endpoint.PrivateKey)
		if err != nil {
			return "", err
		}
		method = ssh.PublicKeys(signer)
	}
	client, _, _, err := ssh.NewClientConn(socket, endpoint.Address, &ssh.ClientConfig{
		User: endpoint.User,
		Auth: []ssh.AuthMethod{method},
		// A decoy's host key is not pinned: it changes when the machine is rebuilt.
		HostKeyCallback: func(string, net.Addr, ssh.PublicKey) error {
			socket.recordResponse(latencies, persona.PhaseBanner)
			socket.recordResponse(latencies, persona.PhaseKeyExchange)
			return nil
		},
	})
	if err != nil {
		return "", err
	}
	if endpoint.Password != "" {
		socket.recordResponse(latencies, persona.PhaseLogin)
	}
	return string(client.ServerVersion()), nil
}
