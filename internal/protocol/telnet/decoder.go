package telnet

// The commands of RFC 854 and RFC 1184.
const (
	commandEOF       = 236
	commandSuspend   = 237
	commandAbort     = 238
	commandSE        = 240
	commandBreak     = 243
	commandInterrupt = 244
	commandAYT       = 246
	commandErase     = 247
	commandEraseLine = 248
	commandSB        = 250
	commandWill      = 251
	commandWont      = 252
	commandDo        = 253
	commandDont      = 254
	commandIAC       = 255
)

// maxParameterSize is the part of a subnegotiation that is kept, as in telnetd.
const maxParameterSize = 512

// decoderState is what the next byte of the stream belongs to.
type decoderState uint8

const (
	inData decoderState = iota
	inCommand
	inOption
	inParameters
	// inParameterCommand follows an IAC within a subnegotiation.
	inParameterCommand
)

// token is one data byte or one command.
type token struct {
	// command is 0 for data.
	command byte
	// value is the data byte or the option.
	value byte
	// parameters belongs to commandSB, and is valid until the next token.
	parameters []byte
}

// decoder splits a client's stream into tokens.
type decoder struct {
	state   decoderState
	command byte
	// subnegotiation holds the option and the parameters so far.
	subnegotiation []byte
}

// decodeByte returns the token that character completes, if any.
func (d *decoder) decodeByte(character byte) (result token, isComplete bool) {
	previous := d.state
	d.state = inData
	switch {
	case previous == inOption:
		return token{command: d.command, value: character}, true
	case previous == inData && character == commandIAC:
		d.state = inCommand
	case previous == inData, previous == inCommand && character == commandIAC:
		return token{value: character}, true
	case previous == inParameters && character == commandIAC:
		d.state = inParameterCommand
	case previous == inParameters, previous == inParameterCommand && character == commandIAC:
		if d.state = inParameters; len(d.subnegotiation) < maxParameterSize {
			d.subnegotiation = append(d.subnegotiation, character)
		}
	case previous == inParameterCommand: // Like SE, any other command ends a subnegotiation.
		received := d.subnegotiation
		d.subnegotiation = nil
		d.startCommand(character)
		if len(received) > 0 {
			return token{command: commandSB, value: received[0], parameters: received[1:]}, true
		}
	default:
		d.startCommand(character)
		return token{command: character}, d.state == inData && character >= commandEOF
	}
	return token{}, false
}

func (d *decoder) startCommand(command byte) {
	switch d.command = command; {
	case command == commandSB:
		d.state = inParameters
	case command >= commandWill:
		d.state = inOption
	}
}

// appendEncoded appends data as telnetd sends it. Only isBinary leaves a bare carriage return alone.
func appendEncoded(encoded, data []byte, isBinary bool) []byte {
	for index, character := range data {
		encoded = append(encoded, character)
		if character == commandIAC {
			encoded = append(encoded, commandIAC)
		} else if character == '\r' && !isBinary && (index+1 == len(data) || data[index+1] != '\n') {
			encoded = append(encoded, 0)
		}
	}
	return encoded
}
