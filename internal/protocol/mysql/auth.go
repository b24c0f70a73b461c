package mysql

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"slices"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/sqlwire"
)

const (
	nativePlugin  = "mysql_native_password"
	cachingPlugin = "caching_sha2_password"
)

// Steps of caching_sha2_password.
const (
	stepRequestPublicKey   = 2
	stepFastAuthSuccess    = 3
	stepFullAuthentication = 4
)

// computeResponse returns the answer to scramble that proves password.
func computeResponse(plugin, password string, scramble [scrambleSize]byte) []byte {
	switch {
	case password == "":
		return nil
	case plugin == cachingPlugin:
		digest := sha256.Sum256([]byte(password))
		stored := sha256.Sum256(digest[:])
		mask := sha256.Sum256(slices.Concat(stored[:], scramble[:]))
		return applyMask(digest[:], mask[:])
	default:
		digest := sha1.Sum([]byte(password))
		return computeNativeResponse(digest[:], scramble)
	}
}

// applyMask XORs data in place with repetitions of mask.
func applyMask(data, mask []byte) []byte {
	for index := range data {
		data[index] ^= mask[index%len(mask)]
	}
	return data
}

// requestPayload sends a packet and returns the payload of the answer.
func (a *acceptor) requestPayload(parts ...[]byte) ([]byte, error) {
	if err := a.sendPacket(parts...); err != nil {
		return nil, err
	}
	packet, err := a.receivePacket()
	return OpenPacket(packet).Data, err
}

// authenticate runs the persona's plugin and records the attempt.
func (a *acceptor) authenticate(offered credentials) (err error) {
	plugin := a.greeting.Plugin
	if plugin != nativePlugin && plugin != cachingPlugin {
		return fmt.Errorf("the persona's %s %q is not %s or %s", PluginKey, plugin, nativePlugin, cachingPlugin)
	}
	a.storedHash = protocol.QueryAccount(a.host, protocol.AccountQuery{User: offered.user}).PasswordHash
	if plugin = a.getPlugin(); offered.plugin != plugin {
		offered.plugin = plugin
		if offered.response, err = a.requestPayload([]byte{MarkerEOF}, terminateString(plugin), a.greeting.Scramble[:], []byte{0}); err != nil {
			return err
		}
	}
	attempt := a.checkResponse(offered)
	if a.storedHash == "" {
		a.password, _ = a.findPassword(offered)
	}
	a.passwordDigest = recoverDigest(a.storedHash, offered.response, a.greeting.Scramble)
	switch {
	case len(offered.response) == 0:
	case plugin == cachingPlugin && attempt.Success:
		err = a.sendPacket([]byte{markerMoreData, stepFastAuthSuccess})
	case plugin == cachingPlugin:
		var password string
		if password, err = a.requestPassword(); err == nil {
			attempt.Credential = password
			attempt.Success = slices.Contains(a.host.Persona().ListPasswords(Name, offered.user), password)
		}
	case len(offered.response) != sha1.Size:
		err = errBadHandshake
	}
	if a.host.Record(attempt); err != nil {
		return err
	}
	if !attempt.Success {
		a.host.Pace(persona.PhaseFailedLogin, a.receiveTime)
		return a.newAccessError(offered)
	}
	a.host.Pace(persona.PhaseLogin, a.receiveTime)
	return nil
}

func (a *acceptor) checkResponse(offered credentials) event.Login {
	return event.Login{
		Method: offered.plugin, User: offered.sentUser,
		Credential: fmt.Sprintf("scramble=%x,response=%.64x", a.greeting.Scramble, offered.response),
		Success:    a.isResponseValid(offered),
	}
}

func (a *acceptor) getPlugin() string {
	if a.storedHash != "" {
		return nativePlugin
	}
	return a.greeting.Plugin
}

func (a *acceptor) isResponseValid(offered credentials) bool {
	switch a.storedHash {
	case "":
		_, isFound := a.findPassword(offered)
		return isFound
	case protocol.EmptyPasswordHash:
		return len(offered.response) == 0
	default:
		return recoverDigest(a.storedHash, offered.response, a.greeting.Scramble) != nil
	}
}

// findPassword returns the password of the persona that offered proves.
func (a *acceptor) findPassword(offered credentials) (password string, isFound bool) {
	for _, password := range a.host.Persona().ListPasswords(Name, offered.user) {
		if bytes.Equal(offered.response, computeResponse(offered.plugin, password, a.greeting.Scramble)) {
			return password, true
		}
	}
	return "", false
}

func (a *acceptor) newAccessError(offered credentials) ServerError {
	usesPassword := "NO"
	if len(offered.response) > 0 {
		usesPassword = "YES"
	}
	source := sqlwire.GetIP(a.transport.RemoteAddr())
	return ServerError{1045, "28000", fmt.Sprintf("Access denied for user '%s'@'%s' (using password: %s)", offered.user, source, usesPassword)}
}

// requestPassword runs the full authentication of caching_sha2_password, in
// which the client sends the password under TLS or RSA.
func (a *acceptor) requestPassword() (string, error) {
	answer, err := a.requestPayload([]byte{markerMoreData, stepFullAuthentication})
	if err == nil && !a.isSecure {
		answer, err = a.decryptPassword(answer)
	}
	return string(bytes.TrimSuffix(answer, []byte{0})), err
}

// decryptPassword uses the RSA key of the address's certificate. The argument
// answer is a ciphertext, or a request for the public key.
func (a *acceptor) decryptPassword(answer []byte) ([]byte, error) {
	certificate, err := a.host.Identity().GetCertificate(nil)
	if err != nil {
		return nil, err
	}
	key, ok := certificate.PrivateKey.(crypto.Decrypter)
	if !ok {
		return nil, fmt.Errorf("the certificate's key of type %T cannot decrypt", certificate.PrivateKey)
	}
	if bytes.Equal(answer, []byte{stepRequestPublicKey}) {
		publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
		if err != nil {
			return nil, err
		}
		if answer, err = a.requestPayload([]byte{markerMoreData}, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicKey})); err != nil {
			return nil, err
		}
	}
	masked, err := key.Decrypt(rand.Reader, answer, &rsa.OAEPOptions{Hash: crypto.SHA1})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBadHandshake, err)
	}
	return applyMask(masked, a.greeting.Scramble[:]), nil
}
