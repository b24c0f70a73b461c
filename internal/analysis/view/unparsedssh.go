package view

import (
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh"
	sshwire "decoysplice/internal/protocol/ssh/wire"
	"decoysplice/internal/protocol/wire"
)

// maxChannelStreamCount bounds the channels whose data awaits an input.
const maxChannelStreamCount = 256

// sshFinder finds the bytes that precede a key exchange and are not SSH, and the
// channel data that reached no program.
type sshFinder struct {
	decrypter *ssh.InputDecrypter
	// visitExcess takes unparsed data as soon as it exceeds maxUnmatchedSize, because a
	// few compressed packets can hold any amount. After an error, no more is decrypted.
	visitExcess func(unparsed []byte) error
	// cleartext holds the wire bytes until there are keys.
	cleartext          []byte
	hasClient, hasKeys bool
	hasFailed          bool
	// streams is ordered by age, and unmatchedSize is the size of their data.
	streams       []*channelStream
	unmatchedSize int
}

// channelStream is the data of one channel. The wire reuses a channel's id, and inputs do not.
type channelStream struct {
	wire.UnmatchedBuffer
	wireID   uint32
	isClosed bool
	// channel is the protocol.Message.Channel of the inputs that have matched.
	channel *uint32
}

func newSSHFinder(visitExcess func([]byte) error) *sshFinder {
	return &sshFinder{decrypter: ssh.NewInputDecrypter(), visitExcess: visitExcess}
}

func (f *sshFinder) addWire(data []byte) []byte {
	if !f.hasKeys && len(f.cleartext) < maxUnmatchedSize {
		f.cleartext = append(f.cleartext, data...)
	}
	if !f.hasFailed {
		f.decrypter.AddWire(data)
	}
	// A secret may be logged after the wire bytes to which it applies.
	for hasPacket := true; hasPacket && f.decrypter.GetBufferedSize() > maxUnmatchedSize; {
		hasPacket = f.decryptPacket()
	}
	return nil
}

func (f *sshFinder) addEvent(details event.Event) []byte {
	switch details := details.(type) {
	case event.Client:
		f.hasClient = true
	case event.Secret:
		err := f.decrypter.AddSecret(details)
		f.cleartext, f.hasKeys, f.hasFailed = nil, true, f.hasFailed || err != nil
	}
	return nil
}

func (f *sshFinder) addInput(input protocol.Message) (unparsed []byte, isRewritten bool) {
	for hasPacket := input.Kind == shell.KindData || input.Kind == shell.KindSFTP; hasPacket; hasPacket = f.decryptPacket() {
		for _, stream := range slices.Backward(f.streams) {
			if (stream.channel == nil || *stream.channel == input.Channel) && stream.HasPrefix(input.Data) {
				stream.MatchMessage(input.Data)
				stream.channel, f.unmatchedSize = &input.Channel, f.unmatchedSize-len(input.Data)
				return nil, false
			}
		}
	}
	return nil, false
}

func (f *sshFinder) decryptPacket() (hasPacket bool) {
	if f.flushExcess(); f.hasFailed {
		return false
	}
	payload, err := f.decrypter.ReadPayload()
	f.hasFailed = err != nil
	if len(payload) == 0 {
		return false
	}
	fields := sshwire.NewReader(payload[1:])
	wireID := fields.ReadUint32()
	switch payload[0] {
	case sshwire.ChannelClose:
		f.findStream(wireID).isClosed = true
		f.streams = slices.DeleteFunc(f.streams, func(stream *channelStream) bool { return stream.isClosed && stream.Len() == 0 })
	case sshwire.ChannelData:
		f.appendData(f.findStream(wireID), ssh.ExtractChannelData(payload))
	case sshwire.ChannelExtendedData:
		// The server discards it, so it must not precede the channel's next input.
		f.streams = append(f.streams, &channelStream{isClosed: true, channel: new(uint32)})
		fields.ReadUint32()
		f.appendData(f.streams[len(f.streams)-1], fields.ReadBytes())
	}
	return true
}

func (f *sshFinder) findStream(wireID uint32) *channelStream {
	index := slices.IndexFunc(f.streams, func(stream *channelStream) bool { return stream.wireID == wireID && !stream.isClosed })
	if index < 0 {
		index, f.streams = len(f.streams), append(f.streams, &channelStream{wireID: wireID})
	}
	return f.streams[index]
}

func (f *sshFinder) appendData(stream *channelStream, data []byte) {
	stream.AppendData(data)
	f.unmatchedSize += len(data)
}

func (f *sshFinder) flushExcess() {
	if f.unmatchedSize > maxUnmatchedSize || len(f.streams) > maxChannelStreamCount {
		f.hasFailed = f.visitExcess(f.takeStreams()) != nil || f.hasFailed
	}
}

func (f *sshFinder) takeStreams() (unparsed []byte) {
	for _, stream := range f.streams {
		unparsed = append(unparsed, stream.TakeRest()...)
	}
	f.streams, f.unmatchedSize = nil, 0
	return unparsed
}

func (f *sshFinder) takeRest() []byte {
	cleartext := f.cleartext
	f.cleartext = nil
	if !f.hasClient {
		return cleartext
	}
	for hasPacket := true; hasPacket; {
		hasPacket = f.decryptPacket()
	}
	return slices.Concat(cleartext[max(len(cleartext)-f.decrypter.GetBufferedSize(), 0):], f.takeStreams())
}
