package generic

// Telnet command bytes (RFC 854).
const (
	telnetSubnegotiationEnd   = 240
	telnetSubnegotiationBegin = 250
	telnetWill                = 251
	telnetCommand             = 255
)

type telnetState uint8

const (
	inText telnetState = iota
	afterCarriageReturn
	inCommand
	inOption
	inSubnegotiation
	inSubnegotiationCommand
)

// telnetScanner ends a frame at CR LF, CR NUL or LF. Its command is the typed
// line after erasures, without Telnet commands.
type telnetScanner struct {
	state telnetState
	line  []byte
	// endsAtReturn is set for requests, which a terminal runs at the CR.
	endsAtReturn bool
}

// isReturnSuffix reports whether character belongs to a CR that precedes it.
func isReturnSuffix(character byte) bool { return character == '\n' || character == 0 }

func (s *telnetScanner) scanFrame(data []byte) (size int, ended bool) {
	for index, character := range data {
		if s.scanByte(character) {
			return index + 1, true
		}
		if s.endsAtReturn && s.state == afterCarriageReturn && (index+1 == len(data) || !isReturnSuffix(data[index+1])) {
			return index + 1, true
		}
	}
	return len(data), false
}

func (s *telnetScanner) scanByte(character byte) (ended bool) {
	const deleteKey = 0x7f
	previous := s.state
	s.state = inText
	switch {
	case previous == inSubnegotiation && character == telnetCommand:
		s.state = inSubnegotiationCommand
	case previous == inSubnegotiation,
		previous == inSubnegotiationCommand && character != telnetSubnegotiationEnd,
		previous == inCommand && character == telnetSubnegotiationBegin:
		s.state = inSubnegotiation
	case previous == inCommand && character >= telnetWill && character != telnetCommand:
		s.state = inOption
	case previous >= inCommand: // The byte ends a Telnet command.
	case character == telnetCommand:
		s.state = inCommand
	case character == '\n', character == 0 && previous == afterCarriageReturn:
		return true
	case character == '\r':
		s.state = afterCarriageReturn
	case character == '\b', character == deleteKey:
		s.line = s.line[:max(len(s.line)-1, 0)]
	case len(s.line) < maxCommandSize:
		s.line = append(s.line, character)
	}
	return false
}

func (s *telnetScanner) getCommand() string { return string(s.line) }
