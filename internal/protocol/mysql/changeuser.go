package mysql

import (
	"net"

	"decoysplice/internal/protocol"
)

// encodeUserChange returns the COM_CHANGE_USER that decoys get. It has the
// PasswordDigest of login, if any, in place of the attacker's response.
func encodeUserChange(login protocol.Login, collation []byte) []byte {
	return EncodePacket(0, []byte{CommandChangeUser}, terminateString(login.User), EncodeStrings(string(login.PasswordDigest)), terminateString(login.Database), collation)
}

func isUserChange(input protocol.Message) bool {
	return input.Kind == KindCommand && peekMarker(OpenPacket(input.Data)) == CommandChangeUser
}

// changeUser sends a result of encodeUserChange with the leg's own credentials.
// It returns once Read has finished the login, whose packets no input may precede.
func (c *serverConn) changeUser(input protocol.Message) error {
	payload := OpenPacket(input.Data)
	payload.ReadBytes(1)
	offered := readCredentials(payload, capabilitySecureConnection|capabilityDatabase)
	database, collation := offered.database, EncodeInt(int(payload.ReadUint(2)), 2)
	if err := c.switchAccount(offered); err != nil {
		c.Close()
		return err
	}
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

// switchAccount has no effect if the operator's account stands for those of all attackers.
func (c *serverConn) switchAccount(offered credentials) (err error) {
	login := &c.server.Binding.Login
	if offered.user == "" || c.server.User != login.User {
		return nil
	}
	c.server.User, login.User, login.PasswordDigest = offered.user, offered.user, nil
	if len(offered.response) > 0 {
		login.PasswordDigest = offered.response
	} else if c.server.EnsureAccount != nil {
		c.server.Password, err = c.server.EnsureAccount(c.closed, offered.user)
	}
	return err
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
