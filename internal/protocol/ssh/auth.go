package ssh

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/wire"
)

const (
	methodNone        = "none"
	methodPassword    = "password"
	methodPublicKey   = "publickey"
	methodHostBound   = "publickey-hostbound-v00@openssh.com"
	methodInteractive = "keyboard-interactive"

	authService       = "ssh-userauth"
	connectionService = "ssh-connection"

	// maxAttemptCount limits the requests that do not count as failures.
	maxAttemptCount     = 1024
	tooManyFailuresText = "Too many authentication failures"
)

// authenticator is the server side of RFC 4252 and RFC 4256.
type authenticator struct {
	*transport
	settings settings

	user, service string // fixed by the first request
	sentUser      string // of the latest request, with its login style or role
	attemptCount  int
	failureCount  int
	hasService    bool
	hasTriedNone  bool // sshd parses only the first request of that method
	requestTime   time.Time
	// handleResponse is set while an INFO_RESPONSE is expected.
	handleResponse func(*wire.Reader) error
	// storedKeys is read at the first key.
	storedKeys *protocol.StoredAccount
	// verdict is that on the latest valid credential. verdictKey is set if that was a public key.
	verdict    protocol.LoginVerdict
	verdictKey []byte
	methods    methodProgress
	// debugTexts are sent after a successful login.
	debugTexts []string
}

func (a *authenticator) authenticateUser() error {
	for !a.input.IsAuthenticated {
		messageType, fields, err := a.receiveMessage()
		if err != nil {
			return err
		}
		a.requestTime = time.Now()
		if err := a.handleMessage(messageType, &fields); err != nil {
			return fmt.Errorf("message type %d: %w", messageType, err)
		}
		// A reply must not wait for the pacing of a pipelined request.
		if err := a.flushOutput(); err != nil {
			return err
		}
	}
	if err := a.announceHostKeys(); err != nil {
		return err
	}
	for _, text := range a.debugTexts {
		a.sendDebug(text)
	}
	return nil
}

func (a *authenticator) handleMessage(messageType byte, fields *wire.Reader) error {
	switch {
	case messageType == wire.ServiceRequest:
		return a.handleServiceRequest(fields)
	case messageType == wire.UserAuthRequest && a.hasService:
		a.handleResponse = nil
		return a.handleAuthRequest(fields)
	case messageType == wire.UserAuthInfoResponse && a.handleResponse != nil:
		handle := a.handleResponse
		a.handleResponse = nil
		return handle(fields)
	case a.attemptCount > 0 && (messageType == wire.UserAuthInfoResponse || messageType == wire.UserAuthGSSComplete):
		return fmt.Errorf("no challenge is outstanding for user %q", a.user)
	default:
		a.sendUnimplemented()
		return nil
	}
}

func (a *authenticator) handleServiceRequest(fields *wire.Reader) error {
	service := fields.ReadText()
	if err := fields.CheckEnd(); err != nil {
		return err
	}
	if a.hasService = service == authService; !a.hasService {
		return a.sendDisconnect("bad service request %s", service)
	}
	a.sendPacket(a.startPacket(wire.ServiceAccept).AppendText(service))
	return nil
}

func (a *authenticator) handleAuthRequest(fields *wire.Reader) error {
	request := *fields
	user, service, method := fields.ReadText(), fields.ReadText(), fields.ReadText()
	if err := fields.Err(); err != nil {
		return err
	}
	a.sentUser = user
	if index := strings.IndexAny(user, ":/"); index >= 0 {
		user = user[:index] // Debian's sshd removes a login style and an SELinux role.
	}
	switch a.attemptCount++; {
	case a.attemptCount == 1:
		a.user, a.service = user, service
	case a.attemptCount > maxAttemptCount:
		return a.sendDisconnect(tooManyFailuresText)
	case user != a.user || service != a.service:
		a.recordRejected(method, fields)
		return a.sendDisconnect("Change of username or service not allowed: (%s,%s) -> (%s,%s)", a.user, a.service, user, service)
	}
	isEnabled := func(name string) bool { return slices.Contains(a.settings.authMethods, name) }
	switch {
	case method == methodNone && !a.hasTriedNone && fields.Len() > 0:
		return wire.ErrMalformed
	case method == methodPassword && isEnabled(method):
		return a.handlePassword(fields)
	case (method == methodPublicKey || method == methodHostBound) && isEnabled(methodPublicKey):
		return a.handlePublicKey(method, request.ReadFixed(request.Len()), fields)
	case method == methodInteractive && isEnabled(method):
		return a.handleInteractive(fields)
	default:
		a.hasTriedNone = a.hasTriedNone || method == methodNone
		a.recordRejected(method, fields)
		return a.sendFailure(method, persona.PhaseLoginQuery)
	}
}

// recordRejected records a request that is refused whatever its credential.
func (a *authenticator) recordRejected(method string, fields *wire.Reader) {
	attempt := event.Login{Method: method, User: a.sentUser}
	if method == methodPassword {
		_, attempt.Credential = fields.ReadBool(), fields.ReadText()
	}
	if method != methodNone { // That method only asks for the list of methods.
		a.host.Record(attempt)
	}
}

func (a *authenticator) handlePassword(fields *wire.Reader) error {
	isChange, password := fields.ReadBool(), fields.ReadText()
	var newPassword string
	if isChange {
		newPassword = fields.ReadText()
	}
	switch err := fields.CheckEnd(); {
	case err != nil:
		return err
	case isChange:
		a.host.Record(event.Login{Method: methodPassword, User: a.sentUser, Credential: password})
		a.recordRefusal("password change", newPassword)
		return a.sendFailure(methodPassword, persona.PhaseLoginQuery)
	case a.checkPassword(methodPassword, password):
		return a.acceptCredential(methodPassword)
	default:
		return a.sendFailure(methodPassword, persona.PhaseFailedLogin)
	}
}

// checkPassword applies the visit's password, or else the persona's, and records the attempt.
func (a *authenticator) checkPassword(method, password string) bool {
	stored, isValid := shell.CheckPassword(a.host, a.user, password)
	isValid = isValid && a.service == connectionService
	if isValid {
		a.verdict, a.verdictKey = a.askServer(stored, protocol.LoginQuery{Method: protocol.LoginByPassword}), nil
	}
	a.host.Record(event.Login{Method: method, User: a.sentUser, Credential: password, Success: isValid && a.completesLogin(method)})
	_, isAccepted := a.matchMethod(method)
	return isValid && isAccepted
}

// handleInteractive follows sshd with PAM, which asks for the password and, if
// it is valid, sends a second request with no prompts.
func (a *authenticator) handleInteractive(fields *wire.Reader) error {
	_, _ = fields.ReadText(), fields.ReadText() // language and submethods
	if err := fields.CheckEnd(); err != nil {
		return err
	}
	a.sendPrompts(a.handlePasswordResponse, "Password: ")
	return nil
}

func (a *authenticator) sendPrompts(handleResponse func(*wire.Reader) error, prompts ...string) {
	request := a.startPacket(wire.UserAuthInfoRequest).AppendText("").AppendText("").AppendText("").AppendUint32(uint32(len(prompts)))
	for _, prompt := range prompts {
		request = request.AppendText(prompt).AppendBool(false)
	}
	a.sendPacket(request)
	a.handleResponse = handleResponse
}

func (a *authenticator) handlePasswordResponse(fields *wire.Reader) error {
	responseCount, password := fields.ReadUint32(), fields.ReadText()
	if responseCount != 1 || fields.CheckEnd() != nil {
		return wire.ErrMalformed
	}
	if !a.checkPassword(methodInteractive, password) {
		return a.sendFailure(methodInteractive, persona.PhaseFailedLogin)
	}
	a.sendPrompts(a.handleEmptyResponse)
	return nil
}

func (a *authenticator) handleEmptyResponse(fields *wire.Reader) error {
	if fields.ReadUint32() != 0 || fields.CheckEnd() != nil {
		return wire.ErrMalformed
	}
	return a.acceptCredential(methodInteractive)
}

func (a *authenticator) sendFailure(method string, phase persona.Phase) error {
	a.host.Pace(phase, a.requestTime)
	if method != methodNone || a.attemptCount > 1 {
		a.failureCount++
	}
	if a.failureCount >= a.settings.maxAuthTries {
		return a.sendDisconnect(tooManyFailuresText)
	}
	a.sendMethods(false)
	return nil
}

func (a *authenticator) sendSuccess() error {
	if a.verdict.Account == protocol.AccountDenied {
		return a.sendDenial()
	}
	if err := a.recordSecret(loggedSecret{LoginPacketCount: a.input.PacketCount}); err != nil {
		return err
	}
	a.host.Pace(persona.PhaseLogin, a.requestTime)
	a.sendPacket(a.startPacket(wire.UserAuthSuccess))
	a.input.IsAuthenticated, a.output.IsAuthenticated = true, true
	return nil
}
