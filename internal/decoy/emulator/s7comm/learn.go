package s7comm

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"sort"

	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/s7comm"
)

// probedStatusLists holds the ids and indexes that scanners and Snap7 read.
var probedStatusLists = []uint32{0x0000_0000, 0x0011_0000, 0x0011_0001, 0x001c_0000, 0x001c_0001, 0x0131_0001, 0x0424_0000}

// listSetupRequests connects to rack 0, slot 2, and proposes the largest PDU.
func listSetupRequests() []protocol.Message {
	return []protocol.Message{
		s7comm.NewRequest([]byte{17, s7comm.TypeConnectionRequest, 0, 0, 0, 1, 0, 0xc0, 1, 0x0a, 0xc1, 2, 1, 0, 0xc2, 2, 1, 2}),
		s7comm.NewRequest(s7comm.PDU{Type: s7comm.Job, Parameters: []byte{functionSetup, 0, 0, 1, 0, 1, 0x03, 0xc0}}.EncodeTPDU()),
	}
}

func newStatusRequest(selector uint32) protocol.Message {
	data := binary.BigEndian.AppendUint32(slices.Clone(statusDataHeader), selector)
	return s7comm.NewRequest(s7comm.PDU{Type: s7comm.UserData, Parameters: statusParameters, Data: data}.EncodeTPDU())
}

func encodeByteRange(function byte, area areaID, address, count int) []byte {
	item := binary.BigEndian.AppendUint64(nil, uint64(count)<<48|uint64(8*address))
	copy(item[2:], area[:])
	return slices.Concat([]byte{function}, byteRangeHeader, item)
}

// Learn records the setup replies, status lists and memory sizes of the
// controller that open connects to. It only reads.
func Learn(ctx context.Context, open func(protocol.Binding) (protocol.Conn, error)) (map[string]string, error) {
	// The replies are the empty greeting, the two setup replies and the last one.
	sendRequest := func(request protocol.Message) ([][]byte, error) {
		return decoy.RunProbe(ctx, open, protocol.Binding{Protocol: s7comm.Name}, append(listSetupRequests(), request)...)
	}
	settings := map[string]string{}
	for _, selector := range probedStatusLists {
		replies, err := sendRequest(newStatusRequest(selector))
		if err != nil {
			return nil, fmt.Errorf("learn S7 status list %08x: %w", selector, err)
		}
		confirm := s7comm.GetTPDU(protocol.Message{Kind: s7comm.KindPacket, Data: replies[1]})
		setup, ok := decodePacket(replies[2])
		if !ok || len(confirm) < connectionHeaderSize {
			return nil, fmt.Errorf("learn S7 setup: the replies %.32x and %.32x are malformed", replies[1], replies[2])
		}
		settings[keyReference], settings[keySetup] = hex.EncodeToString(confirm[4:6]), hex.EncodeToString(setup.Parameters)
		settings[fmt.Sprintf("%s%08x", statusPrefix, selector)] = hex.EncodeToString(replies[3])
	}
	for area, name := range areaNames {
		var searchErr error
		size := sort.Search(math.MaxUint16, func(address int) bool {
			request := s7comm.PDU{Type: s7comm.Job, Parameters: encodeByteRange(functionRead, area, address, 1)}
			replies, err := sendRequest(s7comm.NewRequest(request.EncodeTPDU()))
			if err != nil {
				searchErr = err
				return true
			}
			reply, _ := decodePacket(replies[3])
			return len(reply.Data) == 0 || reply.Data[0] != itemOK
		})
		if searchErr != nil {
			return nil, fmt.Errorf("learn the size of S7 area %s: %w", name, searchErr)
		}
		if size > 0 {
			settings[sizePrefix+name] = fmt.Sprintf("%04x", size)
		}
	}
	return settings, nil
}
