package control

import (
	"bytes"
	"compress/gzip"
	"io"
)

const maxUnpackedSize = 32 << 20

func compressBytes(content []byte) []byte {
	var packed bytes.Buffer
	compressor := gzip.NewWriter(&packed)
	// Writes to a bytes.Buffer do not fail.
	_, _ = compressor.Write(content)
	_ = compressor.Close()
	return packed.Bytes()
}

// openCompressed returns a reader of at most maxUnpackedSize bytes.
func openCompressed(packed []byte) (io.Reader, error) {
	decompressor, err := gzip.NewReader(bytes.NewReader(packed))
	return io.LimitReader(decompressor, maxUnpackedSize), err
}
