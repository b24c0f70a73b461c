// Package smtp is the cheap SMTP decoy. It classifies each input and answers
// with the reply that the full machine gave to a probe of the same class.
//
// Persona.Services["smtp"] maps class names (see probes.go) to reply templates.
// A persona without them gets the replies of Debian 12's Postfix.
package smtp

import (
	_ "embed"
	"fmt"
	"maps"
	"strings"
	"time"

	"decoysplice/internal/base/yamlfile"
	"decoysplice/internal/decoy"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/smtp"
)

// postfixReplies holds the replies of the server of testdata/postfix.sh.
//
//go:embed postfix.yaml
var postfixReplies []byte

// Placeholders in reply templates.
const (
	placeholderHostname = "{hostname}"
	// placeholderArgument is the client's own text: a name, size or parameter.
	placeholderArgument = "{argument}"
	placeholderAddress  = "{address}"
	placeholderClient   = "{client}"
	placeholderQueueID  = "{queue_id}"
)

type emulator struct {
	templates map[string]string
	// errorDelay is Postfix's smtpd_error_sleep_time.
	errorDelay time.Duration
}

// New returns the emulator of a persona.
func New(profile *persona.Persona) (decoy.Emulator, error) {
	var templates map[string]string
	if err := yamlfile.Decode("postfix.yaml", postfixReplies, &templates); err != nil {
		return nil, err
	}
	learned := profile.Services[smtp.Name]
	if _, hasRecipients := learned[formatRecipientClass("rcpt", wildcard, wildcard)]; hasRecipients {
		maps.DeleteFunc(templates, func(class, _ string) bool { return strings.Contains(class, "@") })
	}
	for class, template := range learned {
		if code := smtp.ParseReplyCode([]byte(template)); code < 200 || code > 599 {
			return nil, fmt.Errorf("persona %s: SMTP reply %q is %q, which has no reply code", profile.Name, class, template)
		}
		templates[class] = template
	}
	return &emulator{templates: templates, errorDelay: time.Second}, nil
}

func (e *emulator) Open(binding protocol.Binding) (protocol.Conn, error) {
	current := &session{emulator: e, binding: binding}
	return decoy.NewConn(current, current.renderReply(answer{class: "greeting"})), nil
}

// isPositive reports whether the full machine accepts the inputs of class.
func (e *emulator) isPositive(class string) bool { return e.templates[class] < "4" }
