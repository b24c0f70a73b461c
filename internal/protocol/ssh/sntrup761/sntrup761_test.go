package sntrup761

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
)

// knownAnswer is the first known-answer test in NIST's format, and randomBytes is
// what its generator supplies to the encapsulation. The reference implementation
// wrote both.
var (
	//go:embed testdata/known_answer.rsp
	knownAnswer string
	//go:embed testdata/encapsulation_random.bin
	randomBytes []byte
)

func TestKnownAnswer(t *testing.T) {
	// liboqs publishes this digest in tests/KATs/kem/kats.json.
	const publishedDigest = "afc42c3a5b10f4ef69654250097ebda9b9564570f4086744b24a6daf2bd1f89a"
	if digest := fmt.Sprintf("%x", sha256.Sum256([]byte(knownAnswer))); digest != publishedDigest {
		t.Fatalf("test vector has digest %s, expected %s", digest, publishedDigest)
	}
	values := make(map[string][]byte)
	for line := range strings.SplitSeq(knownAnswer, "\n") {
		name, value, _ := strings.Cut(line, " = ")
		values[name], _ = hex.DecodeString(value)
	}
	ciphertext, sharedKey, err := Encapsulate(bytes.NewReader(randomBytes), values["pk"])
	if err != nil || !bytes.Equal(ciphertext, values["ct"]) || !bytes.Equal(sharedKey, values["ss"]) {
		t.Errorf("ciphertext %x, shared key %x, error %v", ciphertext, sharedKey, err)
	}
}

func FuzzEncapsulate(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xff}, PublicKeySize))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, publicKey []byte) {
		ciphertext, _, err := Encapsulate(bytes.NewReader(randomBytes), publicKey)
		if (len(publicKey) == PublicKeySize) != (err == nil && len(ciphertext) == 1039) {
			t.Errorf("key of %d bytes gave %d bytes and error %v", len(publicKey), len(ciphertext), err)
		}
	})
}
