package shell

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"

	"decoysplice/internal/protocol"
)

// DefaultTempTemplate is the template of mktemp without an operand.
const DefaultTempTemplate = "/tmp/tmp.XXXXXXXXXX"

// TempNames makes the results of mktemp equal on all decoys of a session. Names
// that still differ are translated.
type TempNames struct{ random *rand.Rand }

// NewTempNames returns the names of the session that binding describes.
func NewTempNames(binding protocol.Binding) *TempNames {
	return &TempNames{rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, "mktemp ", binding.Seed))))}
}

// FillName overwrites name. A decoy calls it for each attempt to create a file.
func (n *TempNames) FillName(name []byte) {
	const alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	for index := range name {
		name[index] = alphabet[n.random.IntN(len(alphabet))]
	}
}

// LocateTempName returns the range of the last run of X in template.
func LocateTempName(template string) (start, end int) {
	end = strings.LastIndexByte(template, 'X') + 1
	return len(strings.TrimRight(template[:end], "X")), end
}
