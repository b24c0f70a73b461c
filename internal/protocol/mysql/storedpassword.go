package mysql

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// FormatNativeHash returns what a server stores for password.
func FormatNativeHash(password string) string {
	digest := sha1.Sum([]byte(password))
	return fmt.Sprintf("*%X", sha1.Sum(digest[:]))
}

// recoverDigest returns the SHA-1 of the password that a mysql_native_password
// response proves, or nil if that password does not have storedHash.
func recoverDigest(storedHash string, response []byte, scramble [scrambleSize]byte) []byte {
	stored, err := hex.DecodeString(strings.TrimPrefix(storedHash, "*"))
	mask := sha1.Sum(slices.Concat(scramble[:], stored))
	digest := applyMask(slices.Clone(response), mask[:])
	if actual := sha1.Sum(digest); err != nil || len(digest) != sha1.Size || !bytes.Equal(actual[:], stored) {
		return nil
	}
	return digest
}

func computeNativeResponse(digest []byte, scramble [scrambleSize]byte) []byte {
	stored := sha1.Sum(digest)
	mask := sha1.Sum(slices.Concat(scramble[:], stored[:]))
	return applyMask(slices.Clone(digest), mask[:])
}

// computeResponse prefers a password that the visit has set.
func (l *clientLogin) computeResponse(plugin string) []byte {
	if digest := l.server.Binding.Login.PasswordDigest; digest != nil && plugin == nativePlugin {
		return computeNativeResponse(digest, l.greeting.Scramble)
	}
	return computeResponse(plugin, l.server.Password, l.greeting.Scramble)
}
