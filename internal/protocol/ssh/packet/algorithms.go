package packet

import (
	"crypto/aes"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"hash"
	"slices"
	"strings"

	"decoysplice/internal/protocol/ssh/umac"
)

const aeadTagSize = 16

// Cipher describes an encryption algorithm.
type Cipher struct {
	Name            string
	KeySize, IVSize int
	// IsAEAD is true if the cipher needs no MAC.
	IsAEAD        bool
	blockSize     int
	newProtection func(*State) (protection, error) `snapshot:"-"`
}

// Ciphers lists the ciphers in OpenSSH's order of preference.
var Ciphers = []Cipher{
	{"chacha20-poly1305@openssh.com", 64, 0, true, 8, newChaCha},
	{"aes128-ctr", 16, aes.BlockSize, false, aes.BlockSize, newCTR},
	{"aes192-ctr", 24, aes.BlockSize, false, aes.BlockSize, newCTR},
	{"aes256-ctr", 32, aes.BlockSize, false, aes.BlockSize, newCTR},
	{"aes128-gcm@openssh.com", 16, nonceSize, true, aes.BlockSize, newGCM},
	{"aes256-gcm@openssh.com", 32, nonceSize, true, aes.BlockSize, newGCM},
}

// MAC describes a message authentication algorithm.
type MAC struct {
	Name    string
	KeySize int
	tagSize int
	newHash func() hash.Hash `snapshot:"-"` // nil for UMAC
}

// MACs lists the MACs in OpenSSH's order of preference.
var MACs = []MAC{
	{"umac-64-etm@openssh.com", umac.KeySize, 8, nil},
	{"umac-128-etm@openssh.com", umac.KeySize, 16, nil},
	{"hmac-sha2-256-etm@openssh.com", sha256.Size, sha256.Size, sha256.New},
	{"hmac-sha2-512-etm@openssh.com", sha512.Size, sha512.Size, sha512.New},
	{"hmac-sha1-etm@openssh.com", sha1.Size, sha1.Size, sha1.New},
	{"umac-64@openssh.com", umac.KeySize, 8, nil},
	{"umac-128@openssh.com", umac.KeySize, 16, nil},
	{"hmac-sha2-256", sha256.Size, sha256.Size, sha256.New},
	{"hmac-sha2-512", sha512.Size, sha512.Size, sha512.New},
	{"hmac-sha1", sha1.Size, sha1.Size, sha1.New},
}

func (m MAC) isEncryptThenMAC() bool { return strings.HasSuffix(m.Name, "-etm@openssh.com") }

// findMAC returns the zero MAC for an unknown name.
func findMAC(name string) MAC {
	if index := slices.IndexFunc(MACs, func(mac MAC) bool { return mac.Name == name }); index >= 0 {
		return MACs[index]
	}
	return MAC{}
}

// layout is the framing that a cipher and a MAC imply.
type layout struct {
	blockSize int
	tagSize   int
	// unalignedSize is lengthSize if the length field does not count towards
	// the multiple of blockSize, and otherwise 0.
	unalignedSize int
}

func (s *Stream) initializeCipher() (err error) {
	keys := s.Keys
	index := slices.IndexFunc(Ciphers, func(cipher Cipher) bool { return cipher.Name == keys.Cipher })
	if index < 0 {
		return fmt.Errorf("unknown cipher %q", keys.Cipher)
	}
	cipher, mac := Ciphers[index], findMAC(keys.MAC)
	if len(keys.Key) != cipher.KeySize || len(keys.IV) != cipher.IVSize {
		return fmt.Errorf("key size %d or IV size %d does not fit %s", len(keys.Key), len(keys.IV), cipher.Name)
	}
	s.layout = layout{blockSize: cipher.blockSize, tagSize: mac.tagSize}
	if cipher.IsAEAD {
		s.tagSize = aeadTagSize
	}
	if cipher.IsAEAD || mac.isEncryptThenMAC() {
		s.unalignedSize = lengthSize
	}
	s.protection, err = cipher.newProtection(&s.State)
	return err
}
