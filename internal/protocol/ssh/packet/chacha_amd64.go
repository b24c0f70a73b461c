package packet

import "golang.org/x/sys/cpu"

// vectorBatchSize is the size of the 16 blocks that xorBatches computes at once.
const vectorBatchSize = 1024

// xorBatches XORs data, whose length is a positive multiple of vectorBatchSize,
// with the key stream of the ChaCha20 state matrix, and advances its counter.
//
//go:noescape
func xorBatches(matrix *[64]byte, data []byte)

// xorWithAVX512 XORs data with the key stream from block 1 on. It returns false,
// and does nothing, if the processor lacks AVX-512 or data is too short to gain.
func xorWithAVX512(key, nonce, data []byte) bool {
	if !cpu.X86.HasAVX512F || len(data) < vectorBatchSize {
		return false
	}
	matrix := [64]byte{48: 1}
	copy(matrix[:], "expand 32-byte k")
	copy(matrix[16:], key)
	copy(matrix[52:], nonce)
	alignedSize := len(data) &^ (vectorBatchSize - 1)
	xorBatches(&matrix, data[:alignedSize])
	var tail [vectorBatchSize]byte
	copy(tail[:], data[alignedSize:])
	xorBatches(&matrix, tail[:])
	copy(data[alignedSize:], tail[:])
	return true
}
