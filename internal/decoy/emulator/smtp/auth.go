package smtp

import (
	"encoding/base64"
	"strings"
)

func (s *session) classifyAuth(arguments []string) answer {
	switch {
	case !s.greeted && !s.isPositive("auth_before_hello"):
		return answer{class: "auth_before_hello"}
	case s.message.hasSender:
		return answer{class: "auth_in_transaction"}
	case s.authenticated:
		return answer{class: "auth_repeated"}
	case len(arguments) == 0 || len(arguments) > 2:
		return answer{class: "auth_syntax"}
	}
	var result answer
	switch mechanism := strings.ToUpper(arguments[0]); mechanism {
	case "LOGIN":
		result = s.sendChallenge("auth_login", s.classifyLoginUser)
	case "PLAIN":
		result = s.sendChallenge("auth_plain", classifyPlainResponse)
	default:
		isAdvertised := strings.Contains(s.templates["ehlo_in_tls"], " "+mechanism)
		return answer{class: "auth_unknown", unsupported: isAdvertised}
	}
	if len(arguments) == 2 && s.nextResponse != nil {
		result = s.classifyResponse(arguments[1])
		result.unsupported = result.unsupported || arguments[1] == "*"
	}
	// The probes ran in plaintext, and some servers offer AUTH only inside TLS.
	result.unsupported = result.unsupported || s.usesTLS && !s.isPositive("auth_login") && strings.Contains(s.templates["ehlo_in_tls"], "AUTH")
	return result
}

func (s *session) sendChallenge(class string, nextResponse func(string) answer) answer {
	if s.isPositive(class) {
		s.nextResponse = nextResponse
	}
	return answer{class: class}
}

func (s *session) classifyResponse(encoded string) answer {
	classify := s.nextResponse
	s.nextResponse = nil
	if encoded == "*" {
		return answer{class: "auth_aborted"}
	}
	decoded, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		// Cyrus SASL's reply depends on where the encoding is wrong.
		return answer{class: "auth_malformed", unsupported: true}
	}
	return classify(string(decoded))
}

func (s *session) classifyLoginUser(user string) answer {
	return s.sendChallenge("auth_login_password", func(string) answer {
		return answer{class: "auth_login_failed", unsupported: strings.TrimSpace(user) == "" || strings.ContainsRune(user, 0)}
	})
}

func classifyPlainResponse(response string) answer {
	parts := strings.Split(response, "\x00")
	if len(parts) != 3 {
		return answer{class: "auth_malformed", unsupported: response == ""}
	}
	return answer{class: "auth_plain_failed", unsupported: strings.TrimSpace(parts[1]) == ""}
}
