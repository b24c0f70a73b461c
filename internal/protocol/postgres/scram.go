package postgres

import (
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"fmt"
	"strings"

	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/sqlwire"
)

// Parameters of SCRAM-SHA-256 (RFC 7677) as PostgreSQL uses it.
const (
	scramMechanism      = "SCRAM-SHA-256"
	scramPlusMechanism  = "SCRAM-SHA-256-PLUS"
	scramIterationCount = 4096
	scramSaltSize       = 16
	// scramNonceSize is the length of one side's nonce in base64.
	scramNonceSize = 24
)

var encodeBase64 = base64.StdEncoding.EncodeToString

func generateNonce() string {
	return encodeBase64(generateRandomBytes(base64.StdEncoding.DecodedLen(scramNonceSize)))
}

func computeHMAC(key []byte, text string) []byte {
	hash := hmac.New(sha256.New, key)
	hash.Write([]byte(text))
	return hash.Sum(nil)
}

func deriveSCRAMKeys(password string, salt []byte, iterationCount int) (clientKey, storedKey, serverKey []byte, err error) {
	saltedPassword, err := pbkdf2.Key(sha256.New, password, salt, iterationCount, sha256.Size)
	clientKey = computeHMAC(saltedPassword, "Client Key")
	digest := sha256.Sum256(clientKey)
	return clientKey, digest[:], computeHMAC(saltedPassword, "Server Key"), err
}

// FormatSCRAMSecret returns what a server stores for password.
func FormatSCRAMSecret(password string, salt []byte) (string, error) {
	_, storedKey, serverKey, err := deriveSCRAMKeys(password, salt, scramIterationCount)
	return fmt.Sprintf("%s$%d:%s$%s:%s", scramMechanism, scramIterationCount, encodeBase64(salt), encodeBase64(storedKey), encodeBase64(serverKey)), err
}

// computeSCRAMProofs returns what each side sends to prove that it knows password.
func computeSCRAMProofs(password string, salt []byte, iterationCount int, authMessage string) (clientProof, serverSignature []byte, err error) {
	clientKey, storedKey, serverKey, err := deriveSCRAMKeys(password, salt, iterationCount)
	clientProof = computeHMAC(storedKey, authMessage)
	subtle.XORBytes(clientProof, clientProof, clientKey)
	return clientProof, computeHMAC(serverKey, authMessage), err
}

// verifySCRAM runs the server side of SCRAM and completes attempt. After a
// success it returns the AuthenticationSASLFinal frame. secret may be nil.
func (h *handshake) verifySCRAM(attempt *event.Login, passwords []string, secret *scramSecret) ([]byte, error) {
	first, err := h.requestClientFirst()
	if err != nil {
		return nil, err
	}
	// A real salt is stored with the role, so it is equal in every connection.
	salt := computeHMAC(h.host.Identity().Seed[:], "postgres scram salt "+attempt.User)[:scramSaltSize]
	iterationCount := scramIterationCount
	if secret != nil {
		salt, iterationCount = secret.salt, secret.iterationCount
	}
	nonce := first.nonce + generateNonce()
	serverFirst := fmt.Sprintf("r=%s,s=%s,i=%d", nonce, encodeBase64(salt), iterationCount)
	response, err := h.requestResponse(encodeAuthentication(authenticationSASLContinue, serverFirst), saslFormat)
	if err != nil {
		return nil, err
	}
	channelBinding, err := h.computeChannelBinding(first)
	if err != nil {
		return nil, err
	}
	final, err := parseClientFinal(string(response), channelBinding, first.usesChannelBinding)
	if err != nil {
		return nil, err
	}
	if final.nonce != nonce {
		return nil, newFatal(codeProtocolViolation, "auth-scram.c:404:scram_exchange", "invalid SCRAM response").addDetail("Nonce does not match.")
	}
	authMessage := strings.Join([]string{first.bare, serverFirst, final.withoutProof}, ",")
	attempt.Credential = authMessage + ",p=" + encodeBase64(final.proof)
	if secret != nil && secret.isProofValid(final.proof, authMessage) {
		attempt.Success = true
		return encodeAuthentication(authenticationSASLFinal, "v="+encodeBase64(computeHMAC(secret.serverKey, authMessage))), nil
	}
	for _, password := range passwords {
		proof, signature, err := computeSCRAMProofs(password, salt, scramIterationCount, authMessage)
		if err != nil {
			return nil, err
		}
		if attempt.Success = hmac.Equal(proof, final.proof); attempt.Success {
			h.password = password
			return encodeAuthentication(authenticationSASLFinal, "v="+encodeBase64(signature)), nil
		}
	}
	return nil, nil
}

func (h *handshake) requestClientFirst() (clientFirst, error) {
	mechanisms := EncodeStrings(scramMechanism, "")
	if h.isSecure {
		mechanisms = EncodeStrings(scramPlusMechanism, scramMechanism, "")
	}
	payload, err := h.requestResponse(encodeAuthentication(authenticationSASL, string(mechanisms)), saslFormat)
	if err != nil {
		return clientFirst{}, err
	}
	refuse := func(location, message string) (clientFirst, error) {
		return clientFirst{}, newFatal(codeProtocolViolation, location, "%s", message)
	}
	cursor := sqlwire.Cursor{Data: payload, Order: byteOrder}
	mechanism := cursor.ReadString()
	if cursor.Failed {
		return refuse("pqformat.c:624:pq_getmsgrawstring", "invalid string in message")
	}
	usesChannelBinding := h.isSecure && mechanism == scramPlusMechanism
	if mechanism != scramMechanism && !usesChannelBinding {
		return refuse("auth-scram.c:256:scram_init", "client selected an invalid SASL authentication mechanism")
	}
	size := int(int32(cursor.ReadUint(4)))
	if cursor.Failed {
		return refuse("pqformat.c:533:pq_copymsgbytes", "insufficient data left in message")
	}
	if size != nullSize {
		payload = cursor.ReadBytes(size)
	}
	switch {
	case cursor.Failed:
		return refuse("pqformat.c:515:pq_getmsgbytes", "insufficient data left in message")
	case cursor.HasMore():
		return refuse("pqformat.c:640:pq_getmsgend", "invalid message format")
	case size == nullSize:
		if payload, err = h.requestResponse(encodeAuthentication(authenticationSASLContinue, ""), saslFormat); err != nil {
			return clientFirst{}, err
		}
	}
	return parseClientFirst(string(payload), h.isSecure, usesChannelBinding)
}

// computeChannelBinding returns the expected attribute c of the final message.
func (h *handshake) computeChannelBinding(first clientFirst) (string, error) {
	data := []byte(first.header)
	if first.usesChannelBinding {
		certificate, err := h.host.Identity().GetCertificate(nil)
		if err != nil {
			return "", err
		}
		// tls-server-end-point uses the hash of the certificate's signature.
		digest := sha256.Sum256(certificate.Certificate[0])
		data = append(data, digest[:]...)
	}
	return encodeBase64(data), nil
}
