package control

import (
	"bytes"
	"compress/gzip"
	"io"
)

const maxUnpackedSize = 32 << 20

// ownerRuleComment, in the gzip header of Settings.Inventory, is the version of config.Deployment.ListVisitOwners.
// It is no field of Settings, which a node of an earlier release would drop from the copy that it caches or relays.
const ownerRuleComment = "owner rule 1"

func compressBytes(content []byte) []byte { return compressWithComment(content, "") }

func compressInventory(source []byte) []byte { return compressWithComment(source, ownerRuleComment) }

// usesEarlierOwnerRule is config.Deployment.UsesEarlierOwnerRule.
func (s Settings) usesEarlierOwnerRule() bool {
	decompressor, err := gzip.NewReader(bytes.NewReader(s.Inventory))
	return err == nil && decompressor.Comment != ownerRuleComment
}

func compressWithComment(content []byte, comment string) []byte {
	var packed bytes.Buffer
	compressor := gzip.NewWriter(&packed)
	compressor.Comment = comment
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
