package packet

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"

	"golang.org/x/crypto/chacha20"
)

// listTestKeys returns keys for each combination of a cipher and a MAC. The IV
// makes the counters carry.
func listTestKeys() (list []Keys) {
	for _, cipher := range Ciphers {
		macs := MACs
		if cipher.IsAEAD {
			macs = []MAC{{}}
		}
		for _, mac := range macs {
			list = append(list, Keys{
				Cipher: cipher.Name, MAC: mac.Name,
				Key: bytes.Repeat([]byte{1}, cipher.KeySize), IV: bytes.Repeat([]byte{0xff}, cipher.IVSize), MACKey: make([]byte, mac.KeySize),
			})
		}
	}
	return list
}

func restoreStream(t testing.TB, state State) *Stream {
	stream, err := RestoreStream(state)
	if err != nil {
		t.Fatal(err)
	}
	return stream
}

func sealPayload(stream *Stream, buffer, payload []byte) []byte {
	return stream.SealPacket(append(append(buffer[:0], 0, 0, 0, 0, 0), payload...), 0)
}

func TestAnySplitWithRestoredState(t *testing.T) {
	for _, keys := range listTestKeys() {
		sender, receiver := restoreStream(t, State{Keys: keys}), restoreStream(t, State{Keys: keys})
		for payloadSize := 1; payloadSize < 40; payloadSize++ {
			expected := bytes.Repeat([]byte{byte(payloadSize)}, payloadSize)
			sealed := sealPayload(sender, nil, expected)
			for prefixSize := range sealed {
				if _, size, err := receiver.OpenPacket(sealed[:prefixSize]); err != nil || size <= prefixSize || size > len(sealed) {
					t.Fatalf("%s %s: prefix of %d bytes gave size %d and error %v", keys.Cipher, keys.MAC, prefixSize, size, err)
				}
			}
			receiver = restoreStream(t, receiver.State)
			if actual, _, err := receiver.OpenPacket(sealed); !bytes.Equal(actual, expected) {
				t.Fatalf("%s %s: payload %x and error %v, expected %x", keys.Cipher, keys.MAC, actual, err, expected)
			}
		}
	}
}

func TestEveryBitIsAuthenticated(t *testing.T) {
	for _, keys := range listTestKeys() {
		sealed := sealPayload(restoreStream(t, State{Keys: keys}), nil, []byte("payload"))
		for bit := range 8 * len(sealed) {
			corrupt := bytes.Clone(sealed)
			corrupt[bit/8] ^= 1 << (bit % 8)
			if payload, _, _ := restoreStream(t, State{Keys: keys}).OpenPacket(corrupt); payload != nil {
				t.Fatalf("%s %s accepted a change of bit %d", keys.Cipher, keys.MAC, bit)
			}
		}
	}
}

func TestChaChaKeyStream(t *testing.T) {
	keys := listTestKeys()[0]
	rand.Read(keys.Key)
	stream := restoreStream(t, State{Keys: keys})
	protection := stream.protection.(*chaCha)
	rand.Read(protection.nonce[:])
	for size := range 5000 {
		actual := make([]byte, size, size+aeadTagSize)
		rand.Read(actual)
		expected := bytes.Clone(actual)
		reference, _ := chacha20.NewUnauthenticatedCipher(keys.Key[:chacha20.KeySize], protection.nonce[:])
		reference.SetCounter(1)
		reference.XORKeyStream(expected, expected)
		if protection.xorBody(&stream.State, actual); !bytes.Equal(actual, expected) {
			t.Fatalf("the key stream for %d bytes differs from that of package chacha20", size)
		}
	}
}

func TestPacketsDoNotAllocate(t *testing.T) {
	buffer, payload := make([]byte, 4096), make([]byte, 2000)
	for _, keys := range listTestKeys() {
		sender, receiver := restoreStream(t, State{Keys: keys}), restoreStream(t, State{Keys: keys})
		if count := testing.AllocsPerRun(100, func() { _, _, _ = receiver.OpenPacket(sealPayload(sender, buffer, payload)) }); count > 0 {
			t.Errorf("%s %s: %v allocations per packet", keys.Cipher, keys.MAC, count)
		}
	}
}

func BenchmarkSealPacket(b *testing.B) {
	for _, keys := range listTestKeys() {
		if keys.MAC != "" && (keys.Cipher != "aes128-ctr" || !findMAC(keys.MAC).isEncryptThenMAC()) {
			continue
		}
		for _, size := range []int{64, 32 << 10} {
			b.Run(fmt.Sprint(keys.Cipher, ",", keys.MAC, "/", size), func(b *testing.B) {
				stream, buffer, payload := restoreStream(b, State{Keys: keys}), make([]byte, size+256), make([]byte, size)
				b.SetBytes(int64(size))
				for b.Loop() {
					sealPayload(stream, buffer, payload)
				}
			})
		}
	}
}
