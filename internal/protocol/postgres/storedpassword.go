package postgres

import (
	"cmp"
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"fmt"
	"regexp"
	"strconv"
)

// scramSecretPattern also bounds the iteration count that an attacker can store.
var scramSecretPattern = regexp.MustCompile(`^SCRAM-SHA-256\$(\d{1,5}):([^$]{1,128})\$([^:]{44}):(.{44})$`)

// scramSecret is a value of pg_authid.rolpassword.
type scramSecret struct {
	iterationCount             int
	salt, storedKey, serverKey []byte
}

// parseSCRAMSecret returns nil if storedHash has another form.
func parseSCRAMSecret(storedHash string) *scramSecret {
	match := scramSecretPattern.FindStringSubmatch(storedHash)
	if match == nil {
		return nil
	}
	iterationCount, _ := strconv.Atoi(match[1]) // The pattern admits only digits.
	salt, saltErr := base64.StdEncoding.DecodeString(match[2])
	storedKey, storedErr := base64.StdEncoding.DecodeString(match[3])
	serverKey, serverErr := base64.StdEncoding.DecodeString(match[4])
	if cmp.Or(saltErr, storedErr, serverErr) != nil {
		return nil
	}
	return &scramSecret{iterationCount: iterationCount, salt: salt, storedKey: storedKey, serverKey: serverKey}
}

func (s *scramSecret) isProofValid(proof []byte, authMessage string) bool {
	clientKey := computeHMAC(s.storedKey, authMessage)
	subtle.XORBytes(clientKey, clientKey, proof)
	storedKey := sha256.Sum256(clientKey)
	return hmac.Equal(storedKey[:], s.storedKey)
}

func computeMD5Hash(user, password string) string {
	return fmt.Sprintf("md5%x", md5.Sum([]byte(password+user)))
}

func saltMD5Hash(hash string, salt []byte) string {
	return computeMD5Hash(string(salt), hash[len("md5"):])
}

func matchesStoredHash(user, password, storedHash string) bool {
	secret := parseSCRAMSecret(storedHash)
	if secret == nil {
		return computeMD5Hash(user, password) == storedHash
	}
	proof, _, err := computeSCRAMProofs(password, secret.salt, secret.iterationCount, "")
	return err == nil && secret.isProofValid(proof, "")
}
