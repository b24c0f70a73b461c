package upload

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"net/http"
	"path"
	"strings"
)

// HeadSize is the number of leading bytes that DetectType uses.
const HeadSize = 512

var typesByPrefix = [][2]string{
	{"MZ", "PE executable"}, {"\xfd7zXZ", "xz archive"}, {"BZh", "bzip2 archive"}, {"\x1f\x8b", "gzip archive"}, {"PK\x03\x04", "zip archive"},
	{"<?php", "php script"}, {"ssh-", "SSH public key"}, {"ecdsa-sha2-", "SSH public key"}, {"-----BEGIN ", "PEM"},
}

// DetectType describes a file by its first bytes. The name of an interpreter is the attacker's text.
func DetectType(head []byte) string {
	const machineOffset, tarOffset = 18, 257
	head = head[:min(len(head), HeadSize)]
	switch {
	case bytes.HasPrefix(head, []byte(elf.ELFMAG)) && len(head) >= machineOffset+2:
		machine := binary.LittleEndian.Uint16(head[machineOffset:])
		if elf.Data(head[elf.EI_DATA]) == elf.ELFDATA2MSB {
			machine = binary.BigEndian.Uint16(head[machineOffset:])
		}
		return "ELF " + strings.ToLower(strings.TrimPrefix(elf.Machine(machine).String(), "EM_"))
	case bytes.HasPrefix(head, []byte("#!")):
		return describeScript(string(head[2:]))
	case len(head) > tarOffset && bytes.HasPrefix(head[tarOffset:], []byte("ustar")):
		return "tar archive"
	}
	for _, known := range typesByPrefix {
		if bytes.HasPrefix(head, []byte(known[0])) {
			return known[1]
		}
	}
	mediaType, _, _ := strings.Cut(http.DetectContentType(head), ";")
	return strings.NewReplacer("text/plain", "text", "application/octet-stream", "data").Replace(mediaType)
}

func describeScript(text string) string {
	const maxInterpreterSize = 16
	line, _, _ := strings.Cut(text, "\n")
	for word := range strings.FieldsSeq(line) {
		if name := path.Base(word); name != "env" && name[0] != '-' && len(name) <= maxInterpreterSize {
			return name + " script"
		}
	}
	return "script"
}
