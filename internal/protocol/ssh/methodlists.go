package ssh

import (
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/ssh/wire"
)

// methodProgress follows a login through sshd's AuthenticationMethods.
type methodProgress struct {
	// completed has each method with a valid credential, followed by a comma.
	completed string
	// next lists the methods that can follow those. It is nil before the first.
	next []string
	// usedKeys cannot count again.
	usedKeys []string
}

var submethod = regexp.MustCompile(`:[^, ]*`)

// matchMethod reports whether the latest verdict accepts a valid credential of method now. If
// it does, next lists the methods of which one must follow, and is nil if the login is complete.
func (a *authenticator) matchMethod(method string) (next []string, isAccepted bool) {
	if a.verdict.Account == protocol.AccountRefused || a.verdict.MethodLists == "" {
		return nil, a.verdict.Account != protocol.AccountRefused
	}
	for list := range strings.FieldsSeq(submethod.ReplaceAllString(a.verdict.MethodLists, "")) {
		rest, isMatch := strings.CutPrefix(list+",", a.methods.completed+method+",")
		switch following, _, _ := strings.Cut(rest, ","); {
		case isMatch && following == "":
			return nil, true
		case isMatch && !slices.Contains(next, following):
			next = append(next, following)
		}
	}
	return next, next != nil
}

// completesLogin reports whether a valid credential of method starts a session.
func (a *authenticator) completesLogin(method string) bool {
	next, isAccepted := a.matchMethod(method)
	return isAccepted && next == nil && a.verdict.Account == protocol.AccountAccepted
}

// acceptCredential answers a credential that matchMethod accepts.
func (a *authenticator) acceptCredential(method string) error {
	next, _ := a.matchMethod(method)
	if next == nil || a.verdict.Account == protocol.AccountDenied {
		return a.sendSuccess()
	}
	a.methods.completed, a.methods.next = a.methods.completed+method+",", next
	a.host.Pace(persona.PhaseLoginQuery, a.requestTime)
	a.sendMethods(true)
	return nil
}

func (a *authenticator) sendMethods(isPartialSuccess bool) {
	methods := a.methods.next
	if methods == nil {
		methods = a.settings.authMethods
	}
	a.sendPacket(a.startPacket(wire.UserAuthFailure).AppendText(strings.Join(methods, ",")).AppendBool(isPartialSuccess))
}
