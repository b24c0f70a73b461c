// Package sntrup761 implements key encapsulation of Streamlined NTRU Prime 761,
// which is all that an SSH server needs. It is not constant-time: its only
// secret is used once, and is shared with the peer that could time it.
package sntrup761

import (
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// PublicKeySize is the length of an encoded public key.
const PublicKeySize = 1158

const (
	degree      = 761
	modulus     = 4591
	weight      = 286
	halfModulus = (modulus - 1) / 2
	// radixLimit is the radix from which the encoding emits a low byte.
	radixLimit = 1 << 14
)

// Domain separation prefixes of the hash function.
const (
	sessionPrefix = 1 + iota
	confirmationPrefix
	inputPrefix
	publicKeyPrefix
)

// Encapsulate returns a ciphertext for publicKey and the key that it carries.
func Encapsulate(random io.Reader, publicKey []byte) (ciphertext, sharedKey []byte, err error) {
	if len(publicKey) != PublicKeySize {
		return nil, nil, fmt.Errorf("sntrup761 public key has %d bytes, expected %d", len(publicKey), PublicKeySize)
	}
	short, err := generateShort(random)
	if err != nil {
		return nil, nil, err
	}
	rounded := multiplyAndRound(decodeDigits(publicKey, slices.Repeat([]uint32{modulus}, degree)), short)
	ciphertext = encodeDigits(rounded, slices.Repeat([]uint32{(modulus + 2) / 3}, degree))
	inputHash := computeHash(inputPrefix, encodeShort(short))
	ciphertext = append(ciphertext, computeHash(confirmationPrefix, inputHash, computeHash(publicKeyPrefix, publicKey))...)
	return ciphertext, computeHash(sessionPrefix, inputHash, ciphertext), nil
}

func computeHash(prefix byte, parts ...[]byte) []byte {
	digest := sha512.Sum512(append([]byte{prefix}, slices.Concat(parts...)...))
	return digest[:32]
}

// generateShort returns a polynomial with weight coefficients of +1 or -1. The
// two low bits of a word hold a coefficient, and sorting the words permutes them.
func generateShort(random io.Reader) (*[degree]int32, error) {
	words := make([]uint32, degree)
	if err := binary.Read(random, binary.LittleEndian, words); err != nil {
		return nil, fmt.Errorf("read random bytes: %w", err)
	}
	for index, word := range words {
		if index < weight {
			words[index] = word &^ 1
		} else {
			words[index] = word&^2 | 1
		}
	}
	slices.Sort(words)
	var short [degree]int32
	for index, word := range words {
		short[index] = int32(word&3) - 1
	}
	return &short, nil
}

func encodeShort(short *[degree]int32) []byte {
	encoded := make([]byte, (degree+3)/4)
	for index, coefficient := range short {
		encoded[index/4] |= byte(coefficient+1) << (2 * (index % 4))
	}
	return encoded
}

// multiplyAndRound multiplies modulo x^761 - x - 1 and rounds each coefficient
// to a multiple of 3. Digits are coefficients plus halfModulus, and those of the
// result are divided by 3.
func multiplyAndRound(digits []uint32, short *[degree]int32) []uint32 {
	var product [2 * degree]int32
	for shift, factor := range short {
		if factor == 0 {
			continue
		}
		window := product[shift:][:len(digits)]
		for index, digit := range digits {
			window[index] += factor * (int32(digit) - halfModulus)
		}
	}
	for index := len(product) - 1; index >= degree; index-- {
		product[index-degree] += product[index]
		product[index-degree+1] += product[index]
	}
	rounded := make([]uint32, degree)
	for index := range rounded {
		digit := (product[index]%modulus + modulus + halfModulus) % modulus
		rounded[index] = uint32(digit+1) / 3
	}
	return rounded
}

// encodeDigits encodes mixed-radix digits by merging pairs until one remains.
// It overwrites both arguments.
func encodeDigits(digits, radixes []uint32) (encoded []byte) {
	for count := len(digits); count > 1; count = (count + 1) / 2 {
		for index := 0; index < count; index += 2 {
			digit, radix := digits[index], radixes[index]
			if index+1 < count {
				digit, radix = digit+radix*digits[index+1], radix*radixes[index+1]
			}
			for ; radix >= radixLimit; digit, radix = digit>>8, (radix+255)>>8 {
				encoded = append(encoded, byte(digit))
			}
			digits[index/2], radixes[index/2] = digit, radix
		}
	}
	for digit, radix := digits[0], radixes[0]; radix > 1; digit, radix = digit>>8, (radix+255)>>8 {
		encoded = append(encoded, byte(digit))
	}
	return encoded
}

// decodeDigits inverts encodeDigits. Any input of the right length is valid.
func decodeDigits(encoded []byte, radixes []uint32) []uint32 {
	if len(radixes) == 1 {
		return []uint32{appendLowBytes(0, encoded) % radixes[0]}
	}
	mergedRadixes := make([]uint32, (len(radixes)+1)/2)
	lowBytes := make([][]byte, len(mergedRadixes))
	for index := range mergedRadixes {
		radix, size := radixes[2*index], 0
		if 2*index+1 < len(radixes) {
			radix *= radixes[2*index+1]
		}
		for ; radix >= radixLimit; radix = (radix + 255) >> 8 {
			size++
		}
		mergedRadixes[index], lowBytes[index], encoded = radix, encoded[:size], encoded[size:]
	}
	digits := make([]uint32, len(radixes))
	for index, merged := range decodeDigits(encoded, mergedRadixes) {
		merged = appendLowBytes(merged, lowBytes[index])
		digits[2*index] = merged % radixes[2*index]
		if 2*index+1 < len(radixes) {
			digits[2*index+1] = merged / radixes[2*index] % radixes[2*index+1]
		}
	}
	return digits
}

func appendLowBytes(value uint32, littleEndian []byte) uint32 {
	for _, low := range slices.Backward(littleEndian) {
		value = value<<8 | uint32(low)
	}
	return value
}
