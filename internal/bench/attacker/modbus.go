package attacker

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// modbusClient frames PDUs itself: the public Go libraries cannot send an
// arbitrary function code.
type modbusClient struct {
	*session
	transaction uint16
}

// modbusHeader is the MBAP header. Length counts Unit and the PDU.
type modbusHeader struct {
	Transaction, Protocol, Length uint16
	Unit                          uint8
}

func (c *modbusClient) readGreeting() (string, error) { return "", nil }

func (c *modbusClient) runAction(_ context.Context, _ workload.Action, command string) (string, error) {
	pdu, err := hex.DecodeString(command)
	if err != nil {
		return "", newFlagError(history.CauseGenerator, "pdu %q: %w", command, err)
	}
	return c.runExchange(history.KindCommand, hex.EncodeToString(pdu), func() (string, error) { return c.sendPDU(pdu) })
}

func (c *modbusClient) sendPDU(pdu []byte) (string, error) {
	c.transaction++
	request := modbusHeader{Transaction: c.transaction, Length: uint16(1 + len(pdu)), Unit: 1}
	frame, err := binary.Append(nil, binary.BigEndian, request)
	if err != nil {
		return "", err
	}
	if _, err := c.wire.Write(append(frame, pdu...)); err != nil {
		return "", err
	}
	var reply modbusHeader
	if err := binary.Read(c.wire, binary.BigEndian, &reply); err != nil {
		return "", err
	}
	if request.Length = reply.Length; reply != request || reply.Length == 0 {
		return "", fmt.Errorf("reply header is %+v, expected %+v", reply, request)
	}
	pdu = make([]byte, reply.Length-1)
	_, err = io.ReadFull(c.wire, pdu)
	return hex.EncodeToString(pdu), err
}

func (c *modbusClient) close() {}
