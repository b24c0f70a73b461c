package smtp

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"strings"
	"sync"
)

const (
	replyStartTLS     = "220 2.0.0 Ready to start TLS"
	authFailurePrefix = "535 5.7.8 Error: authentication failed: "
)

// getCertificate returns a certificate that only the adapter sees: the proxy
// terminates the attacker's TLS with the persona's.
var getCertificate = sync.OnceValues(func() (tls.Certificate, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}, err
})

func (s *session) runStartTLS(arguments []string) string {
	switch {
	case len(arguments) > 0:
		return "501 5.5.4 Syntax: STARTTLS"
	case s.usesTLS:
		return "554 5.5.1 Error: TLS already active"
	}
	return replyStartTLS
}

func (s *session) startTLS() error {
	certificate, err := getCertificate()
	if err != nil {
		return err
	}
	s.conn = tls.Server(s.conn, &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true})
	s.reader.Reset(s.conn)
	s.usesTLS, s.authenticated, s.transaction = true, false, transaction{}
	return nil
}

func (s *session) runAuth(arguments []string) string {
	switch {
	case s.transaction.hasSender:
		return "503 5.5.1 Error: MAIL transaction in progress"
	case s.authenticated:
		return "503 5.5.1 Error: already authenticated"
	case len(arguments) == 0 || len(arguments) > 2:
		return "501 5.5.4 Syntax: AUTH mechanism"
	}
	isPlain := strings.EqualFold(arguments[0], "PLAIN")
	challenges := []string{"Username:", "Password:"}
	if isPlain {
		challenges = []string{""}
	} else if !strings.EqualFold(arguments[0], "LOGIN") {
		return authFailurePrefix + "no mechanism available"
	}
	responses, refusal := s.readResponses(challenges, arguments[1:])
	if refusal != "" {
		return refusal
	}
	if isPlain {
		if responses = strings.Split(responses[0], "\x00")[1:]; len(responses) != 2 {
			return authFailurePrefix + "bad protocol / cancel"
		}
	}
	switch user, password := responses[0], responses[1]; {
	case user == "" || user[0] == 0:
		return "454 4.7.0 Temporary authentication failure: generic failure"
	// The proxy applies the persona's accounts, and then logs in with the session id.
	case password == "" || password != s.binding.SessionID:
		return authFailurePrefix + "authentication failure"
	}
	s.authenticated = true
	return "235 2.7.0 Authentication successful"
}

// readResponses returns one decoded response for each challenge, or a refusal.
// Challenges that have an initial response are not sent.
func (s *session) readResponses(challenges, initial []string) (responses []string, refusal string) {
	for index, challenge := range challenges {
		var encoded string
		if index < len(initial) {
			encoded = initial[index]
		} else {
			s.sendReply("334 " + base64.StdEncoding.EncodeToString([]byte(challenge)))
			if encoded = s.readLine(saslResponseLimit); encoded == "*" {
				return nil, "501 5.7.0 Authentication aborted"
			}
		}
		response, err := base64.StdEncoding.DecodeString(encoded)
		switch {
		case err == nil:
			responses = append(responses, string(response))
		case isTruncatedBase64(encoded):
			return nil, authFailurePrefix + "another step is needed in authentication"
		default:
			return nil, authFailurePrefix + "bad protocol / cancel"
		}
	}
	return responses, ""
}

// isTruncatedBase64 reports whether text is valid up to an incomplete last group.
func isTruncatedBase64(text string) bool {
	_, err := base64.StdEncoding.DecodeString(text[:len(text)/4*4])
	return err == nil && len(text)%4 != 0
}
