package decoy

import (
	"cmp"
	"context"
	"fmt"

	"decoysplice/internal/protocol"
)

// ProbeHostname is the host name of a learner's binding that sets none.
const ProbeHostname = "persona-probe"

// RunProbe sends inputs in lockstep on a new connection of a protocol with one
// channel. It returns the data of the greeting and of the reply to each Submit.
func RunProbe(ctx context.Context, open func(protocol.Binding) (protocol.Conn, error), binding protocol.Binding, inputs ...protocol.Message) ([][]byte, error) {
	conn, err := open(binding)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	reply, err := readReplyData(conn)
	replies := [][]byte{reply}
	for index := 0; index < len(inputs) && err == nil; index++ {
		if err = conn.Write(inputs[index]); err == nil && inputs[index].Has(protocol.Submit) {
			reply, err = readReplyData(conn)
			replies = append(replies, reply)
		}
	}
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	return replies, nil
}

func readReplyData(conn protocol.Conn) ([]byte, error) {
	var data []byte
	for len(data) <= protocol.MaxDataSize {
		output, err := conn.Read()
		if output.IsStateMessage() {
			continue
		}
		if data = append(data, output.Data...); err != nil || output.Has(protocol.End) {
			return data, err
		}
	}
	return nil, fmt.Errorf("reply exceeds %d bytes", protocol.MaxDataSize)
}
