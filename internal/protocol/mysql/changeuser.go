package mysql

import (
	"net"

	"decoysplice/internal/protocol"
)

// encodeUserChange returns the COM_CHANGE_USER that decoys get. It has the
// attacker's database and collation, and an empty user and password.
func encodeUserChange(database string, collation []byte) []byte {
	return EncodePacket(0, []byte{CommandChangeUser, 0, 0}, terminateString(database), collation)
}

func isUserChange(input protocol.Message) bool {
	return input.Kind == KindCommand && peekMarker(OpenPacket(input.Data)) == CommandChangeUser
}

// changeUser sends a result of encodeUserChange with the leg's own credentials.
// It returns once Read has finished the login, whose packets no input may precede.
func (c *serverConn) changeUser(input protocol.Message) error {
	payload := OpenPacket(input.Data)
	payload.ReadBytes(3)
	database, collation := payload.ReadString(), EncodeInt(int(payload.ReadUint(2)), 2)
	response := c.computeResponse(c.greeting.Plugin)
	input.Data = EncodePacket(0, []byte{CommandChangeUser}, terminateString(c.server.User), EncodeStrings(string(response)),
		terminateString(database), collation, terminateString(c.greeting.Plugin))
	if err := c.sendInputs([]protocol.Message{input}); err != nil {
		return err
	}
	select {
	case <-c.userChanged:
		return nil
	case <-c.closed.Done():
		return net.ErrClosed
	}
}

// finishUserChange completes the login whose first packet is output, and returns
// its result as the direct reply to the command.
func (c *serverConn) finishUserChange(output protocol.Message) (protocol.Message, error) {
	c.sequenceID = output.Data[sequenceOffset] + 1
	err := c.continueLogin(output.Data)
	c.userChanged <- struct{}{}
	if checkResult(c.result) != nil {
		output.Kind = KindError
	}
	output.Data = EncodePacket(1, OpenPacket(c.result).Data)
	return output, err
}
