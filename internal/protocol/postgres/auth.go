package postgres

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// AuthenticationKey is the key of Persona.Services that selects the password
// scheme: "scram-sha-256" (the default), "md5" or "password".
const AuthenticationKey = "authentication"

// Codes of authentication requests.
const (
	authenticationOK           = 0
	authenticationCleartext    = 3
	authenticationMD5          = 5
	authenticationSASL         = 10
	authenticationSASLContinue = 11
	authenticationSASLFinal    = 12
)

const md5SaltSize = 4

// responseFormat describes how the server reads one kind of password frame.
type responseFormat struct {
	name      string
	maxLength int
	// location is that of the error for a frame of another type.
	location string
}

var (
	passwordFormat = responseFormat{"password", 65535, "auth.c:718:recv_password_packet"}
	saslFormat     = responseFormat{"SASL", 1024, "auth-sasl.c:95:CheckSASLAuth"}

	errResponseLength = errors.New("the authentication response has a wrong length")
	errEmptyPassword  = newFatal(codeInvalidPassword, "auth.c:757:recv_password_packet", "empty password returned by client")
)

func encodeAuthentication(code int, data string) []byte {
	return EncodeFrame(TypeAuthentication, EncodeInt(code, 4), []byte(data))
}

// authenticate runs the persona's password scheme for user and records the
// attempt. It returns the frames that precede AuthenticationOk.
func (h *handshake) authenticate(user string) (finalFrames []byte, err error) {
	attempt := event.Login{Method: cmp.Or(h.host.Persona().Services[Name][AuthenticationKey], "scram-sha-256"), User: h.sentUser}
	passwords := h.host.Persona().ListPasswords(Name, user)
	storedHash := protocol.QueryAccount(h.host, protocol.AccountQuery{User: user}).PasswordHash
	secret := parseSCRAMSecret(storedHash)
	if storedHash != "" {
		passwords = nil
	}
	if secret != nil && attempt.Method == "md5" {
		attempt.Method = "scram-sha-256"
	}
	switch attempt.Method {
	case "scram-sha-256":
		finalFrames, err = h.verifySCRAM(&attempt, passwords, secret)
		if errors.Is(err, errResponseLength) {
			err = nil // The server reports it as a wrong password.
		}
	case "md5":
		err = h.verifyMD5(&attempt, passwords, storedHash)
	case "password":
		attempt.Credential, err = h.requestPassword(encodeAuthentication(authenticationCleartext, ""))
		if storedHash != "" {
			attempt.Success = matchesStoredHash(user, attempt.Credential, storedHash)
		} else {
			attempt.Success, h.password = protocol.TryPersonaPassword(h.host, Name, user, attempt.Credential), attempt.Credential
		}
	default:
		err = fmt.Errorf("the persona's %s %q is not scram-sha-256, md5 or password", AuthenticationKey, attempt.Method)
	}
	if errors.Is(err, errEmptyPassword) {
		h.host.Record(event.Login{Method: attempt.Method, User: h.sentUser})
	}
	if err != nil {
		return nil, err
	}
	h.host.Record(attempt)
	if !attempt.Success {
		h.host.Pace(persona.PhaseFailedLogin, h.receiveTime)
		return nil, newFatal(codeInvalidPassword, "auth.c:334:auth_failed", `password authentication failed for user "%s"`, user)
	}
	h.host.Pace(persona.PhaseLogin, h.receiveTime)
	return finalFrames, nil
}

func (h *handshake) verifyMD5(attempt *event.Login, passwords []string, storedHash string) error {
	salt := generateRandomBytes(md5SaltSize)
	response, err := h.requestPassword(encodeAuthentication(authenticationMD5, string(salt)))
	attempt.Credential = fmt.Sprintf("salt=%x,response=%s", salt, response)
	attempt.Success = strings.HasPrefix(storedHash, "md5") && response == saltMD5Hash(storedHash, salt)
	for _, password := range passwords {
		if response == computeMD5Response(attempt.User, password, salt) {
			attempt.Success, h.password = true, password
		}
	}
	return err
}

func computeMD5Response(user, password string, salt []byte) string {
	return saltMD5Hash(computeMD5Hash(user, password), salt)
}

func generateRandomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func (h *handshake) requestPassword(request []byte) (string, error) {
	payload, err := h.requestResponse(request, passwordFormat)
	switch {
	case err != nil:
		return "", err
	case len(payload) == 0 || bytes.IndexByte(payload, 0) != len(payload)-1:
		return "", newFatal(codeProtocolViolation, "auth.c:739:recv_password_packet", "invalid password packet size")
	case len(payload) == 1:
		return "", errEmptyPassword
	}
	return string(payload[:len(payload)-1]), nil
}

// requestResponse sends request and returns the payload of the response.
func (h *handshake) requestResponse(request []byte, format responseFormat) ([]byte, error) {
	if err := h.send(request); err != nil {
		return nil, err
	}
	header, err := h.reader.PeekHeader(1)
	if err != nil {
		return nil, err
	}
	if header[0] != TypePassword {
		return nil, newFatal(codeProtocolViolation, format.location, "expected %s response, got message type %d", format.name, header[0])
	}
	if header, err = h.reader.PeekHeader(headerSize); err != nil {
		return nil, errors.Join(errResponseLength, err)
	}
	length := getLength(header)
	if length < lengthSize || length > format.maxLength {
		return nil, errors.Join(errResponseLength, refuseLength(h.host, format.name+" response", length))
	}
	frame, err := h.reader.ReadFrame(KindFrame, 1+length)
	if err != nil {
		return nil, errors.Join(errResponseLength, err)
	}
	h.receiveTime = time.Now()
	return frame.Data[headerSize:], nil
}
