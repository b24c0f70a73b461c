package verify_test

import (
	"regexp"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/verify"
)

var loadBuiltInCatalog = sync.OnceValues(func() (*verify.Catalog, error) { return verify.LoadCatalog() })

func getCatalog(t testing.TB) *verify.Catalog {
	t.Helper()
	catalog, err := loadBuiltInCatalog()
	if err != nil {
		t.Fatal(err)
	}
	return catalog
}

var fieldMarkup = regexp.MustCompile(`<(\w+):([^>]+)>`)

func newStream(text string) protocol.Message {
	return protocol.Message{Kind: shell.KindData, Flags: protocol.Stream, Data: []byte(text)}
}

// newOutput returns stdout in which each <type:value> of text is a reported field.
func newOutput(text string) protocol.Message {
	output, position := newStream(""), 0
	for _, match := range fieldMarkup.FindAllStringSubmatchIndex(text, -1) {
		output.Data = append(output.Data, text[position:match[0]]...)
		output.Fields = append(output.Fields, protocol.Field{Offset: len(output.Data), Length: match[5] - match[4], Type: text[match[2]:match[3]]})
		output.Data, position = append(output.Data, text[match[4]:match[5]]...), match[1]
	}
	output.Data = append(output.Data, text[position:]...)
	return output
}

// leg is the verifier of a shell session.
type leg struct {
	*verify.Verifier
	t   testing.TB
	lag time.Duration
}

func newLeg(t testing.TB) *leg {
	return &leg{Verifier: getCatalog(t).NewVerifier("ssh", shell.Codec{}), t: t}
}

func (l *leg) translateCommand(command string) protocol.Message {
	return l.TranslateInput(protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Data: []byte(command), Command: command})
}

func (l *leg) compare(command, expected, actual string) *verify.Divergence {
	l.translateCommand(command)
	return l.Compare(verify.Exchange{
		Command:  command,
		Expected: []protocol.Message{newOutput(expected), protocol.EndMarker(0)},
		Actual:   []protocol.Message{newStream(actual), protocol.EndMarker(0)},
		Lag:      l.lag,
	})
}

func (l *leg) requireMatch(command, expected, actual string) {
	l.t.Helper()
	if divergence := l.compare(command, expected, actual); divergence != nil {
		l.t.Errorf("%q diverges: %s\n%s", command, divergence.Reason, divergence.Diff)
	}
}

func (l *leg) requireDivergence(command, expected, actual string) {
	l.t.Helper()
	if l.compare(command, expected, actual) == nil {
		l.t.Errorf("%q: %q matches %q", command, actual, expected)
	}
}

// translateReply returns what the attacker sees if the decoy answers command with reply.
func (l *leg) translateReply(command, reply string) string {
	l.translateCommand(command)
	defer l.TranslateOutput(protocol.EndMarker(0))
	return string(l.TranslateOutput(newStream(reply)).Data)
}
