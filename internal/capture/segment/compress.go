package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A sealed segment may be replaced, under its name, by a file in the Zstandard
// seekable format: one frame for each chunk, then a table of their lengths.
// Offsets in an Index refer to the original, which `zstd -d` restores.
const (
	chunkSize = 1 << 20
	// decompressionMargin lets the decompressor write past the end of a chunk, as its fastest code does.
	decompressionMargin = 64

	frameMagic      = 0xFD2FB528
	tableMagic      = 0x184D2A5E
	footerMagic     = 0x8F92EAB1
	tableHeaderSize = 8
	tableEntrySize  = 8
	footerSize      = 9

	sampleCount = 16
	sampleSize  = 64 << 10
	// SampledSize is about the most that IsCompressible reads.
	SampledSize = sampleCount * sampleSize
	// A segment whose samples keep more than maxCompressedPercent is left as it is.
	maxCompressedPercent = 85
)

var errInvalidTable = errors.New("the seek table is invalid")

// The constructors fail only for invalid options.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithAllLitEntropyCompression(true))
		return compressor
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(8*chunkSize))
		return decompressor
	})
)

// IsCompressible samples file, and reports whether Compress is worth its cost.
// Ciphertext, which is most of an SSH upload, is not.
func IsCompressible(file *io.SectionReader) (bool, error) {
	var originalSize, compressedSize int
	buffer := make([]byte, sampleSize)
	for offset := int64(0); offset < file.Size(); offset += max(file.Size()/sampleCount, sampleSize) {
		sample := buffer[:min(sampleSize, file.Size()-offset)]
		if err := ReadBlocks(file, sample, offset); err != nil {
			return false, err
		}
		if offset == 0 && len(sample) >= 4 && binary.LittleEndian.Uint32(sample) == frameMagic {
			return false, nil
		}
		originalSize += len(sample)
		compressedSize += len(getCompressor().EncodeAll(sample, nil))
	}
	return compressedSize*100 < originalSize*maxCompressedPercent, nil
}

// Compress returns the compressed form of a segment's content.
func Compress(content []byte) []byte {
	var output, table []byte
	for chunk := range slices.Chunk(content, chunkSize) {
		start := len(output)
		output = getCompressor().EncodeAll(chunk, output)
		table = binary.LittleEndian.AppendUint32(table, uint32(len(output)-start))
		table = binary.LittleEndian.AppendUint32(table, uint32(len(chunk)))
	}
	output = binary.LittleEndian.AppendUint32(output, tableMagic)
	output = binary.LittleEndian.AppendUint32(output, uint32(len(table)+footerSize))
	output = binary.LittleEndian.AppendUint32(append(output, table...), uint32(len(table)/tableEntrySize))
	return binary.LittleEndian.AppendUint32(append(output, 0), footerMagic)
}

// compressedFile reads the original content of a compressed segment.
type compressedFile struct {
	file io.ReaderAt
	// offsets holds the start of each frame and the end of the last.
	offsets     []int64
	cached      []byte
	cachedIndex int64
}

// decompressFile returns the original content of file, which is file itself unless
// it is compressed. Zeros fill the last chunk.
func (id ID) decompressFile(file *io.SectionReader) (*io.SectionReader, error) {
	offsets, err := id.readTable(file)
	if errors.Is(err, errInvalidTable) {
		offsets, err = id.findFrames(file)
	}
	if err != nil || offsets == nil {
		return file, err
	}
	return io.NewSectionReader(&compressedFile{file: file, offsets: offsets}, 0, int64(len(offsets)-1)*chunkSize), nil
}

// HasDamagedTable reports whether a read of content must search it for Zstandard frames.
func (id ID) HasDamagedTable(content []byte) bool {
	_, err := id.readTable(io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
	return err != nil
}

// readTable returns compressedFile.offsets, or nil if file is not compressed.
func (id ID) readTable(file *io.SectionReader) ([]int64, error) {
	if file.Size() < tableHeaderSize+footerSize {
		return nil, nil
	}
	// The end of an uncompressed file can be an attacker's payload, but not its start.
	buffer := make([]byte, footerSize)
	if err := ReadBlocks(file, buffer, 0); err != nil || binary.LittleEndian.Uint64(buffer) == id.Marker {
		return nil, err
	}
	if err := ReadBlocks(file, buffer, file.Size()-footerSize); err != nil {
		return nil, err
	}
	tableSize := int64(binary.LittleEndian.Uint32(buffer)) * tableEntrySize
	tableOffset := file.Size() - footerSize - tableSize
	if binary.LittleEndian.Uint32(buffer[5:]) != footerMagic || tableOffset < tableHeaderSize {
		return nil, errInvalidTable
	}
	table := make([]byte, tableSize)
	if err := ReadBlocks(file, table, tableOffset); err != nil {
		return nil, err
	}
	offsets, end := []int64{0}, int64(0)
	for entry := range slices.Chunk(table, tableEntrySize) {
		end += int64(binary.LittleEndian.Uint32(entry))
		offsets = append(offsets, end)
	}
	if end != tableOffset-tableHeaderSize {
		return nil, errInvalidTable
	}
	return offsets, nil
}

// ReadAt yields zeros for a damaged chunk, so that it counts as any other damage.
func (f *compressedFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		position := offset + int64(count)
		if index := position / chunkSize; f.cached == nil || index != f.cachedIndex {
			encoded := make([]byte, f.offsets[index+1]-f.offsets[index])
			if err := ReadBlocks(f.file, encoded, f.offsets[index]); err != nil {
				return count, err
			}
			if f.cachedIndex = index; f.cached == nil {
				f.cached = make([]byte, chunkSize, chunkSize+decompressionMargin)
			}
			chunk, err := getDecompressor().DecodeAll(encoded, f.cached[:0])
			if err != nil {
				chunk = nil
			}
			clear(f.cached[copy(f.cached, chunk):])
		}
		count += copy(buffer[count:], f.cached[position%chunkSize:])
	}
	return count, nil
}
