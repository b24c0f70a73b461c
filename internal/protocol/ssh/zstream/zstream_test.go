package zstream

import (
	"bytes"
	"compress/zlib"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

const maxTestSize = 1 << 20

func generatePayload(random *rand.Rand) []byte {
	payload, alphabetSize := make([]byte, 1+random.IntN(1<<random.IntN(17))), 1<<random.IntN(9)
	for index := range payload {
		payload[index] = byte(random.IntN(alphabetSize))
	}
	return payload
}

func TestInflateAnySplit(t *testing.T) {
	for seed := range 40 {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		var compressed bytes.Buffer
		writer, _ := zlib.NewWriterLevel(&compressed, seed%10)
		var inflater Inflater
		for range 10 {
			expected := generatePayload(random)
			_, _ = writer.Write(expected)
			writer.Flush()
			var actual []byte
			for compressed.Len() > 0 {
				output, err := inflater.Inflate(compressed.Next(1+random.IntN(1<<random.IntN(12))), maxTestSize)
				if err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
				actual = append(actual, output...)
			}
			if !bytes.Equal(actual, expected) {
				t.Fatalf("seed %d: %d bytes differ from the %d expected", seed, len(actual), len(expected))
			}
		}
	}
}

func TestDeflateFlushesEachPacket(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var deflater Deflater
	var inflater Inflater
	for index := range 200 {
		expected := generatePayload(random)
		if actual, err := inflater.Inflate(deflater.AppendDeflated(nil, expected), maxTestSize); !bytes.Equal(actual, expected) {
			t.Fatalf("packet %d: %d bytes and error %v, expected %d bytes", index, len(actual), err, len(expected))
		}
	}
}

func TestInflateLimitsOutput(t *testing.T) {
	compressed := new(Deflater).AppendDeflated(nil, make([]byte, 1001))
	if _, err := new(Inflater).Inflate(compressed, 1000); err == nil {
		t.Error("1001 bytes passed a limit of 1000")
	}
}

func FuzzInflate(f *testing.F) {
	for seed := range uint64(8) {
		payload := generatePayload(rand.New(rand.NewPCG(seed, 0)))
		f.Add(new(Deflater).AppendDeflated(nil, payload[:min(len(payload), 500)]), uint8(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte, chunkSize uint8) {
		whole, err := new(Inflater).Inflate(input, maxTestSize)
		if err != nil {
			return
		}
		var inflater Inflater
		var joined []byte
		for chunk := range slices.Chunk(input, 1+int(chunkSize)) {
			output, _ := inflater.Inflate(chunk, maxTestSize)
			joined = append(joined, output...)
		}
		if !bytes.Equal(joined, whole) {
			t.Fatalf("split input gave %q, whole input %q", joined, whole)
		}
		if reader, err := zlib.NewReader(bytes.NewReader(input)); err == nil {
			if reference, _ := io.ReadAll(reader); !bytes.HasPrefix(whole, reference) {
				t.Fatalf("output %q does not start with that of compress/zlib, %q", whole, reference)
			}
		}
	})
}
