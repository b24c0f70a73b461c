package checker

import "hash/crc32"

// combineChecksums returns the CRC-32 (IEEE) of the concatenation of two byte
// strings from their checksums: first * x^(8*secondSize) + second over GF(2).
// It lets each capture node checksum only the pieces that it holds.
func combineChecksums(first, second uint32, secondSize int64) uint32 {
	power := uint32(1) << (31 - 8) // x^8; bit 31 is the constant term.
	for ; secondSize > 0; secondSize >>= 1 {
		if secondSize&1 != 0 {
			first = multiplyPolynomials(first, power)
		}
		power = multiplyPolynomials(power, power)
	}
	return first ^ second
}

// multiplyPolynomials returns a * b modulo the CRC polynomial.
func multiplyPolynomials(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= (a >> 31) * b
		b = b>>1 ^ (b&1)*crc32.IEEE
	}
	return product
}
