package postgres

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strings"
)

// clientFirst is a parsed client-first-message, which is header + bare.
type clientFirst struct {
	header, bare, nonce string
	usesChannelBinding  bool
}

// clientFinal is a parsed client-final-message.
type clientFinal struct {
	withoutProof, nonce string
	proof               []byte
}

// scramParser consumes a SCRAM message. It keeps the first error, which is the
// one that the server reports.
type scramParser struct {
	rest string
	err  error
}

func newSCRAMParser(message string) *scramParser {
	p := &scramParser{rest: message}
	p.requireSyntax(message != "", "366:scram_exchange", "The message is empty.")
	p.requireSyntax(!strings.Contains(message, "\x00"), "371:scram_exchange", "Message length does not match input length.")
	return p
}

func (p *scramParser) require(condition bool, report Report) {
	if !condition && p.err == nil {
		report.Location = "auth-scram.c:" + report.Location
		p.err = report
	}
}

func (p *scramParser) requireSyntax(condition bool, location, format string, arguments ...any) {
	if !condition {
		p.require(false, newFatal(codeProtocolViolation, location, "malformed SCRAM message").addDetail(format, arguments...))
	}
}

// peekCharacter returns 0 at the end of the message.
func (p *scramParser) peekCharacter() byte {
	if p.rest == "" {
		return 0
	}
	return p.rest[0]
}

func (p *scramParser) readCharacter() byte {
	character := p.peekCharacter()
	p.rest = p.rest[min(1, len(p.rest)):]
	return character
}

// expectCharacter consumes expected. The last verb of format is the actual one.
func (p *scramParser) expectCharacter(expected byte, location, format string, arguments ...any) {
	actual := p.readCharacter()
	p.requireSyntax(actual == expected, location, format, append(arguments, quoteCharacter(actual))...)
}

func (p *scramParser) readValue(name byte, location string) (value string) {
	p.requireSyntax(p.readCharacter() == '=', location, `Expected character "=" for attribute "%c".`, name)
	value, p.rest, _ = strings.Cut(p.rest, ",")
	return value
}

func (p *scramParser) readAttribute(name byte) string {
	p.expectCharacter(name, "712:read_attr_value", `Expected attribute "%c" but found "%s".`, name)
	return p.readValue(name, "720:read_attr_value")
}

func (p *scramParser) readAnyAttribute() (name byte, value string) {
	name = p.readCharacter()
	p.requireSyntax(name != 0, "825:read_any_attr", "Attribute expected, but found end of string.")
	isLetter := name >= 'a' && name <= 'z' || name >= 'A' && name <= 'Z'
	p.requireSyntax(isLetter, "838:read_any_attr", `Attribute expected, but found invalid character "%s".`, quoteCharacter(name))
	return name, p.readValue(name, "848:read_any_attr")
}

func isUnprintable(character rune) bool { return character <= ' ' || character > '~' }

func quoteCharacter(character byte) string {
	if isUnprintable(rune(character)) {
		return fmt.Sprintf("0x%02x", character)
	}
	return fmt.Sprintf("'%c'", character)
}

func parseClientFirst(message string, isSecure, usesChannelBinding bool) (clientFirst, error) {
	const routine, commaExpected = ":read_client_first_message", `Comma expected, but found character "%s".`
	const bindingMissing = "The client selected SCRAM-SHA-256-PLUS, but the SCRAM message does not include channel binding data."
	p := newSCRAMParser(message)
	switch flag := p.readCharacter(); flag {
	case 'n':
		p.requireSyntax(!usesChannelBinding, "956"+routine, bindingMissing)
		p.expectCharacter(',', "963"+routine, commaExpected)
	case 'y':
		p.requireSyntax(!usesChannelBinding, "978"+routine, bindingMissing)
		p.require(!isSecure, newFatal(codeInvalidAuthorization, "985"+routine, "SCRAM channel binding negotiation error").
			addDetail("The client supports SCRAM channel binding but thinks the server does not.  However, this server does support channel binding."))
		p.expectCharacter(',', "993"+routine, commaExpected)
	case 'p':
		p.requireSyntax(usesChannelBinding, "1007"+routine, "The client selected SCRAM-SHA-256 without channel binding, but the SCRAM message includes channel binding data.")
		bindingType := p.readValue(flag, "720:read_attr_value")
		p.require(bindingType == "tls-server-end-point", newFatal(codeProtocolViolation, "1019"+routine, `unsupported SCRAM channel-binding type "%.30s"`, bindingType))
	default:
		p.requireSyntax(false, "1025"+routine, `Unexpected channel-binding flag "%s".`, quoteCharacter(flag))
	}
	p.require(p.peekCharacter() != 'a', newFatal(codeFeatureNotSupported, "1036"+routine, "client uses authorization identity, but it is not supported"))
	p.expectCharacter(',', "1040"+routine, `Unexpected attribute "%s" in client-first-message.`)
	first := clientFirst{header: strings.TrimSuffix(message, p.rest), bare: p.rest, usesChannelBinding: usesChannelBinding}
	p.require(p.peekCharacter() != 'm', newFatal(codeFeatureNotSupported, "1057"+routine, "client requires an unsupported SCRAM extension"))
	p.readAttribute('n')
	first.nonce = p.readAttribute('r')
	p.require(!strings.ContainsFunc(first.nonce, isUnprintable), newFatal(codeProtocolViolation, "1071"+routine, "non-printable characters in SCRAM nonce"))
	for p.rest != "" {
		p.readAnyAttribute()
	}
	return first, p.err
}

func parseClientFinal(message, expectedBinding string, usesChannelBinding bool) (clientFinal, error) {
	const routine = ":read_client_final_message"
	p := newSCRAMParser(message)
	mismatch := newFatal(codeProtocolViolation, "1335"+routine, "unexpected SCRAM channel-binding attribute in client-final-message")
	if usesChannelBinding {
		mismatch = newFatal(codeInvalidAuthorization, "1317"+routine, "SCRAM channel binding check failed")
	}
	p.require(p.readAttribute('c') == expectedBinding, mismatch)
	final := clientFinal{nonce: p.readAttribute('r')}
	var name byte
	var value string
	for name != 'p' && p.err == nil {
		final.withoutProof = strings.TrimSuffix(message, ","+p.rest)
		name, value = p.readAnyAttribute()
	}
	var err error
	final.proof, err = base64.StdEncoding.DecodeString(value)
	p.requireSyntax(err == nil && len(final.proof) == sha256.Size, "1353"+routine, "Malformed proof in client-final-message.")
	p.requireSyntax(p.rest == "", "1361"+routine, "Garbage found at the end of client-final-message.")
	return final, p.err
}
