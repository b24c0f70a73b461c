package modbus

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"sort"
	"strconv"

	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/modbus"
)

// device is a full machine that is being probed.
type device func(protocol.Binding) (protocol.Conn, error)

type table struct {
	size   int
	values []byte
}

// Learn records the identification, table sizes and initial values of unit 1 of
// the device that open connects to. It only reads.
func Learn(ctx context.Context, open func(protocol.Binding) (protocol.Conn, error)) (map[string]string, error) {
	const reportServerID, identificationObjectCount = 0x11, 7
	requests := [][]byte{{reportServerID}}
	for accessCode := range byte(4) {
		for object := range byte(identificationObjectCount) {
			requests = append(requests, []byte{0x2b, 0x0e, accessCode + 1, object})
		}
	}
	replies, err := device(open).sendRequests(ctx, requests...)
	if err != nil {
		return nil, fmt.Errorf("learn Modbus identification: %w", err)
	}
	settings := map[string]string{}
	for index, request := range requests {
		settings[replyPrefix+hex.EncodeToString(request)] = hex.EncodeToString(replies[index])
	}
	for id, name := range tableNames {
		learned, err := device(open).learnTable(ctx, id)
		if err != nil {
			return nil, fmt.Errorf("learn Modbus table %s: %w", name, err)
		}
		settings[name+sizeSuffix], settings[name+valuesSuffix] = strconv.Itoa(learned.size), hex.EncodeToString(learned.values)
	}
	return settings, nil
}

// sendRequests returns the reply PDU of each request PDU.
func (d device) sendRequests(ctx context.Context, requests ...[]byte) ([][]byte, error) {
	inputs := make([]protocol.Message, len(requests))
	for index, request := range requests {
		inputs[index] = modbus.NewRequest(uint16(index), 1, request)
	}
	frames, err := decoy.RunProbe(ctx, d, protocol.Binding{Protocol: modbus.Name}, inputs...)
	if err != nil {
		return nil, err
	}
	replies := frames[1:]
	for index, frame := range replies {
		if replies[index] = modbus.GetPDU(protocol.Message{Kind: modbus.KindFrame, Data: frame}); replies[index] == nil {
			return nil, fmt.Errorf("the reply %.32x to %x is not one frame", frame, requests[index])
		}
	}
	return replies, nil
}

func encodeRead(id tableID, address, quantity int) []byte {
	return binary.BigEndian.AppendUint32([]byte{byte(id)}, uint32(address<<16|quantity))
}

// learnTable assumes that the valid addresses are contiguous from 0.
func (d device) learnTable(ctx context.Context, id tableID) (table, error) {
	var replies [][]byte
	var err error
	size := sort.Search(addressSpaceSize, func(address int) bool {
		if err == nil {
			replies, err = d.sendRequests(ctx, encodeRead(id, address, 1))
		}
		return err != nil || replies[0][0] != byte(id)
	})
	if err != nil {
		return table{}, err
	}
	var requests [][]byte
	for address, step := 0, maxReadBitCount/id.getEntryBitCount(); address < size; address += step {
		requests = append(requests, encodeRead(id, address, min(step, size-address)))
	}
	if replies, err = d.sendRequests(ctx, requests...); err != nil {
		return table{}, err
	}
	var values []byte
	usedSize := 0
	for index, reply := range replies {
		_, quantity := decodeRange(requests[index])
		if len(reply) != 2+(quantity*id.getEntryBitCount()+7)/8 {
			return table{}, fmt.Errorf("the reply %x to %x does not hold %d entries", reply, requests[index], quantity)
		}
		for entryIndex := range quantity {
			entry := decodeEntry(id, reply[2:], entryIndex)
			if values = binary.BigEndian.AppendUint16(values, entry); entry != 0 {
				usedSize = len(values)
			}
		}
	}
	return table{size: size, values: values[:usedSize]}, nil
}
