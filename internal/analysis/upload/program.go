package upload

import (
	"encoding/binary"
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// signatureSize is the number of bytes that identify a transfer protocol.
const signatureSize = 6

var (
	scpSignature = regexp.MustCompile(`^(?:[CD][0-7]{4} |T\d[\d ]{4})`)
	// sftpSignature is the start of an SSH_FXP_INIT packet.
	sftpSignature = regexp.MustCompile(`(?s)^\x00{3}.\x01\x00`)
)

// programDecoder selects the decoder of a program's standard input. A command may merely
// mention a transfer program, so the first bytes must confirm it.
type programDecoder struct {
	stdin     *stdinDecoder
	signature []byte
	selected  decoder
}

// newProgramDecoder takes a nil terminal for a program without one.
func newProgramDecoder(extractor *Extractor, command string, terminal *shell.Terminal) decoder {
	const icrnlOpcode, icanonOpcode = 36, 51
	if terminal != nil && shell.IsShellCommand(command) { // Its keystrokes are no file.
		return &stdinDecoder{extractor: extractor}
	}
	stdin := &stdinDecoder{extractor: extractor, command: command}
	if terminal != nil && !strings.Contains(command, "stty") {
		stdin.isCanonical, stdin.translatesReturn = isModeSet(terminal, icanonOpcode), isModeSet(terminal, icrnlOpcode)
	}
	if _, isSCP := findSCPTarget(command); !isSCP && !strings.Contains(command, "sftp") {
		return stdin
	}
	return &programDecoder{stdin: stdin}
}

// isModeSet takes a mode of RFC 4254, section 8, that is set by default.
func isModeSet(terminal *shell.Terminal, opcode byte) bool {
	const modeSize, firstUndefinedOpcode = 5, 160
	isSet := true
	for mode := range slices.Chunk(terminal.Modes, modeSize) {
		if len(mode) < modeSize || mode[0] == 0 || mode[0] >= firstUndefinedOpcode {
			break
		}
		if mode[0] == opcode {
			isSet = binary.BigEndian.Uint32(mode[1:]) != 0
		}
	}
	return isSet
}

func (d *programDecoder) addInput(input protocol.Message) {
	if d.selected == nil && input.Kind == shell.KindData && input.Has(protocol.Opaque) {
		size := min(len(input.Data), signatureSize-len(d.signature))
		if d.signature, input.Data = append(d.signature, input.Data[:size]...), input.Data[size:]; len(d.signature) < signatureSize {
			return
		}
	}
	if input.Kind == shell.KindData || input.Kind == shell.KindEOF {
		d.selectDecoder().addInput(input)
	}
}

func (d *programDecoder) selectDecoder() decoder {
	if d.selected != nil {
		return d.selected
	}
	switch target, isSCP := findSCPTarget(d.stdin.command); {
	case isSCP && scpSignature.Match(d.signature):
		d.selected = &scpDecoder{extractor: d.stdin.extractor, target: target}
	case sftpSignature.Match(d.signature):
		d.selected = &sftpStreamDecoder{sftpDecoder: newSFTPDecoder(d.stdin.extractor)}
	default:
		d.selected = d.stdin
	}
	d.selected.addInput(protocol.Message{Kind: shell.KindData, Flags: protocol.Opaque, Data: d.signature})
	return d.selected
}

func (d *programDecoder) addOutput(output protocol.Message) {
	if sftp, ok := d.selected.(*sftpStreamDecoder); ok {
		sftp.addOutput(output)
	}
}

func (d *programDecoder) interrupt() { d.selectDecoder().interrupt() }
