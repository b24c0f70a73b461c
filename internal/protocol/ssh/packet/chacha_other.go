//go:build !amd64

package packet

func xorWithAVX512(_, _, _ []byte) bool { return false }
