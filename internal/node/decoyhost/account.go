package decoyhost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

// answerAccountQuery returns a session whose one message is a protocol.StoredAccount.
func (a *agentHandler) answerAccountQuery(ctx context.Context, request link.OpenRequest) (protocol.Conn, error) {
	slot := a.findSlot(request.SlotID)
	if slot == nil {
		return nil, fmt.Errorf("slot %d does not exist", request.SlotID)
	}
	account, err := slot.ReadAccount(ctx, request.Binding, *request.AccountQuery)
	if err != nil {
		return nil, err
	}
	answer, err := json.Marshal(account)
	return &answerConn{answer: answer}, err
}

type answerConn struct{ answer []byte }

func (c *answerConn) Read() (message protocol.Message, err error) {
	if c.answer == nil {
		return message, io.EOF
	}
	message.Data, message.Flags, c.answer = c.answer, protocol.End, nil
	return message, nil
}

func (*answerConn) Write(...protocol.Message) error { return errors.ErrUnsupported }
func (*answerConn) Close() error                    { return nil }
