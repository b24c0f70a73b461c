package verify

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"fmt"
	"slices"

	"decoysplice/internal/protocol"
)

// digestType maps the digest of a transferred file to that of its translation.
var digestType = &fieldType{name: "file_digest", typeDeclaration: typeDeclaration{Check: checkToken, SameLength: true}}

// translateContent translates one piece of a transferred file or of terminal
// echo, unless it is binary. Its size cannot change, because the transfer
// protocol has announced it.
func (v *Verifier) translateContent(direction protocol.Direction, content []byte) []byte {
	text := bytes.TrimSuffix(content, []byte{0}) // scp ends a file with this byte.
	if !v.identifiers.hasTranslation() || bytes.IndexByte(text, 0) >= 0 {
		return content
	}
	current := translation{identifiers: &v.identifiers, direction: direction}
	if len(v.identifiers.positionalTypes) > 0 && direction == protocol.Input {
		current.selected = v.selectRules(string(text)) // The file may be a script.
	}
	translated := current.translateValue(protocol.ValueText, annotatedText{data: text})
	if len(translated) != len(text) {
		v.uploadDivergence = newDivergence(text, translated, "an uploaded file has an identifier whose translation has another length")
		current.selected = nil
		translated = current.translateValue(protocol.ValueText, annotatedText{data: text})
	}
	if len(translated) != len(text) || bytes.Equal(translated, text) {
		return content
	}
	if direction == protocol.Input {
		v.mapDigests(text, translated)
	}
	return slices.Concat(translated, content[len(text):])
}

// mapDigests lets the attacker's checksum of a file of one piece match its copy.
func (v *Verifier) mapDigests(uploaded, stored []byte) {
	expected, actual := computeDigests(uploaded), computeDigests(stored)
	for index := range expected {
		// If the map is full, the digest stays untranslated.
		_ = v.identifiers.addPair(identifierPair{digestType, expected[index], actual[index]})
	}
	v.identifiers.commit()
}

func computeDigests(data []byte) []string {
	return []string{fmt.Sprintf("%x", md5.Sum(data)), fmt.Sprintf("%x", sha1.Sum(data)), fmt.Sprintf("%x", sha256.Sum256(data))}
}
