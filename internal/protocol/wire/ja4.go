package wire

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
)

const (
	extensionServerName, extensionALPN = 0x00, 0x10
	maxJA4Count                        = 99
)

var ja4Versions = map[uint16]string{tls.VersionTLS13: "13", tls.VersionTLS12: "12", tls.VersionTLS11: "11", tls.VersionTLS10: "10"}

// computeJA4 returns the JA4 fingerprint of a client that has connected by TCP.
func computeJA4(hello *tls.ClientHelloInfo) string {
	ciphers, extensions := removeGREASE(hello.CipherSuites), removeGREASE(hello.Extensions)
	version, destination := slices.Max(append(removeGREASE(hello.SupportedVersions), 0)), 'i'
	if slices.Contains(extensions, extensionServerName) {
		destination = 'd'
	}
	prefix := fmt.Sprintf("t%s%c%02d%02d%s", cmp.Or(ja4Versions[version], "00"), destination,
		min(len(ciphers), maxJA4Count), min(len(extensions), maxJA4Count), abbreviateALPN(hello.SupportedProtos))
	extensions = slices.DeleteFunc(extensions, func(code uint16) bool { return code == extensionServerName || code == extensionALPN })
	slices.Sort(ciphers)
	slices.Sort(extensions)
	extensionList := joinCodes(extensions)
	if signatures := joinCodes(removeGREASE(hello.SignatureSchemes)); signatures != "" {
		extensionList += "_" + signatures
	}
	return prefix + "_" + hashList(joinCodes(ciphers)) + "_" + hashList(extensionList)
}

// removeGREASE returns a copy without the reserved values of RFC 8701.
func removeGREASE[Code ~uint16](codes []Code) []Code {
	return slices.DeleteFunc(slices.Clone(codes), func(code Code) bool { return code&0x0f0f == 0x0a0a && code>>8 == code&0xff })
}

func joinCodes[Code ~uint16](codes []Code) string {
	texts := make([]string, len(codes))
	for index, code := range codes {
		texts[index] = fmt.Sprintf("%04x", uint16(code))
	}
	return strings.Join(texts, ",")
}

func hashList(list string) string {
	if list == "" {
		return "000000000000"
	}
	return fmt.Sprintf("%.6x", sha256.Sum256([]byte(list)))
}

// abbreviateALPN returns the first and last character of the first protocol, or of its hexadecimal form.
func abbreviateALPN(protocols []string) string {
	if len(protocols) == 0 || protocols[0] == "" {
		return "00"
	}
	isAlphanumeric := func(character byte) bool {
		return character >= '0' && character <= '9' || character|0x20 >= 'a' && character|0x20 <= 'z'
	}
	name := protocols[0]
	if !isAlphanumeric(name[0]) || !isAlphanumeric(name[len(name)-1]) {
		name = fmt.Sprintf("%x", name)
	}
	return name[:1] + name[len(name)-1:]
}
