package ssh

import (
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/wire"
)

// ExtractChannelData returns what a packet adds to the connection's data stream:
// the concatenated data of all CHANNEL_DATA packets, valid or not.
func ExtractChannelData(payload []byte) []byte {
	const headerSize = 9 // type, channel and length
	if len(payload) < headerSize || payload[0] != wire.ChannelData {
		return nil
	}
	return payload[headerSize:]
}

// dataRun is the latest range of the data stream that went to a single channel.
type dataRun struct {
	Channel    uint32
	Start, End uint64
}

func (r *dataRun) addPacket(channel uint32, end uint64, size int) {
	if start := end - uint64(size); r.Channel != channel || r.End != start {
		r.Channel, r.Start = channel, start
	}
	r.End = end
}

// LocateInput implements protocol.InputLocator. An SFTP packet that another
// channel's data interrupted has no location.
func (c *serverConn) LocateInput(input protocol.Message) (offset uint64, ok bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	end, size := c.DataRun.End-uint64(len(c.stdin)), uint64(len(input.Data))
	isVerbatim := input.Kind == shell.KindSFTP || input.Kind == shell.KindData && input.Has(protocol.Opaque)
	return end - size, isVerbatim && input.Channel == c.DataRun.Channel && size <= end-c.DataRun.Start
}
