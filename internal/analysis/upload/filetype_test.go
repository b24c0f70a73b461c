package upload

import (
	"strings"
	"testing"
)

func TestDetectType(t *testing.T) {
	for head, expected := range map[string]string{
		"\x7fELF\x01\x02" + strings.Repeat("\x00", 13) + "\x08": "ELF mips", "\x7fELF\x01\x01" + strings.Repeat("\x00", 12) + "\x28\x00": "ELF arm", "\x7fELF\x01": "data",
		"#!/usr/bin/env -S python3 -u\n": "python3 script", "#!\nsh": "script", "\x1f\x8b\x08": "gzip archive", "id\n": "text", "<html>": "text/html",
		strings.Repeat("\x00", 257) + "ustar": "tar archive",
	} {
		if actual := DetectType([]byte(head)); actual != expected {
			t.Errorf("%q has the type %q, expected %q", head, actual, expected)
		}
	}
}
