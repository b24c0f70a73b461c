package segment

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os/exec"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestOnlyCompressibleSegmentsAreSelected(t *testing.T) {
	ciphertext := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(ciphertext)
	encrypted, _ := buildSegment(1, ciphertext)
	text, _ := buildSegment(100, bytes.Repeat([]byte("uname -a\n"), 1000))
	for name, content := range map[string][]byte{"text": text, "ciphertext": encrypted, "compressed": Compress(text), "empty": nil} {
		if actual, err := IsCompressible(io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))); err != nil || actual != (name == "text") {
			t.Errorf("%s: IsCompressible returned %t and %v", name, actual, err)
		}
	}
}

func TestDamageInACompressedSegmentLosesOneChunk(t *testing.T) {
	const groupCount, payloadSize = 100, 64 << 10
	original, _ := buildSegment(groupCount, bytes.Repeat([]byte("ls\r\n"), payloadSize/4))
	index, err := BuildIndex(NewMemorySource(original), testID, func(int) error { return nil })
	compressed := Compress(original)
	if numbers, intact := scanNumbers(t, compressed, index, Query{}); err != nil || !intact || len(numbers) != groupCount {
		t.Fatalf("read %d of %d batches, intact %t, error %v", len(numbers), groupCount, intact, err)
	}
	compressed[len(compressed)/2] ^= 0xff
	if numbers, intact := scanNumbers(t, compressed, index, Query{}); intact || len(numbers) < groupCount-chunkSize/payloadSize-1 {
		t.Errorf("after damage, read %d of %d batches, intact %t", len(numbers), groupCount, intact)
	}
}

func TestZstdRestoresTheOriginal(t *testing.T) {
	original, _ := buildSegment(50, make([]byte, 64<<10))
	command := exec.Command(testenv.RequireProgram(t, "zstd"), "-d")
	command.Stdin = bytes.NewReader(Compress(original))
	if restored, err := command.Output(); err != nil || !bytes.Equal(restored, original) {
		t.Errorf("zstd returned %d bytes and %v, expected the original %d", len(restored), err, len(original))
	}
}

func FuzzScanCompressed(f *testing.F) {
	original, _ := buildSegment(3, []byte("id"))
	f.Add(Compress(original))
	f.Fuzz(func(_ *testing.T, content []byte) {
		_, _ = BuildIndex(NewMemorySource(content), testID, func(int) error { return nil })
	})
}

func TestDamagedSeekTableLosesNoFrame(t *testing.T) {
	const groupCount, payloadSize = 50, 64 << 10
	original, _ := buildSegment(groupCount, bytes.Repeat([]byte("ls\r\n"), payloadSize/4))
	index, _ := BuildIndex(NewMemorySource(original), testID, func(int) error { return nil })
	compressed := Compress(original)
	tableOffset := len(compressed) - footerSize - (len(original)/chunkSize+1)*tableEntrySize - tableHeaderSize
	for offset := tableOffset; offset < len(compressed); offset++ {
		inverted := bytes.Clone(compressed)
		inverted[offset] ^= 0xff
		for name, damaged := range map[string][]byte{"inverted": inverted, "truncated": compressed[:offset]} {
			if numbers, intact := scanNumbers(t, damaged, index, Query{}); !intact || len(numbers) != groupCount {
				t.Errorf("%s at offset %d: read %d of %d batches", name, offset, len(numbers), groupCount)
			}
		}
	}
	compressed[0] ^= 0xff
	if numbers, _ := scanNumbers(t, compressed[:tableOffset], index, Query{}); len(numbers) < groupCount-chunkSize/payloadSize-1 {
		t.Errorf("without the table and the first chunk, read %d of %d batches", len(numbers), groupCount)
	}
}

func TestZstandardPayloadDoesNotHideAnUncompressedSegment(t *testing.T) {
	original, _ := buildSegment(5, Compress([]byte("uploaded archive")))
	original[0] ^= 0xff
	if numbers, _ := scanNumbers(t, original, nil, Query{}); len(numbers) != 5 {
		t.Errorf("read %d batches, expected 5", len(numbers))
	}
}
