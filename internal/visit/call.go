package visit

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"decoysplice/internal/protocol"
)

// chunkSize is the size from which a call sends its buffered bytes.
const chunkSize = 256 << 10

// operation is the purpose of a call.
type operation string

const (
	// operationWriteBlob is followed by chunks. An empty one asks for a sync and a blobReply.
	operationWriteBlob operation = "write_blob"
	// operationReadBlob gets a blobReply, and then chunks if the copy is complete.
	operationReadBlob operation = "read_blob"
	// operationDescribeBlob gets the Blob that has the intact frames of the owner's copy.
	operationDescribeBlob operation = "describe_blob"
	// operationListBallots gets ballotPages.
	operationListBallots operation = "list_ballots"
	// operationWatch gets an ownerNotice, and each change of it.
	operationWatch operation = "watch"
	// operationRepair gets a repairGreeting, and is followed by repairRequests.
	operationRepair operation = "repair"
	// operationConfirmCopies reports that the round with RoundID has made its copies. It gets a boolean.
	operationConfirmCopies operation = "confirm_copies"
	// operationReturnRecords gets a boolean. If that is true, pages of repairedEntry follow. The call stays open.
	operationReturnRecords operation = "return_records"
	// operationDismiss gets an empty reply.
	operationDismiss operation = "dismiss"
)

// callRequest is the first message of a call.
type callRequest struct {
	Operation operation  `json:"operation"`
	Key       Key        `json:"key,omitzero"`
	Blob      Blob       `json:"blob,omitzero"`
	Frames    frameRange `json:"frames,omitzero"`
	Dismissal dismissal  `json:"dismissal,omitzero"`
	RoundID   uint64     `json:"round_id,omitempty"`
	// IsArchive is set by the author of an archive, to which the bounds of storage apply exactly.
	IsArchive bool `json:"archive,omitempty"`
	// Epoch is the caller's. It is set for operationWatch and operationRepair.
	Epoch Epoch `json:"epoch,omitzero"`
}

type blobReply struct {
	// Size is that of the owner's copy.
	Size   int64 `json:"size"`
	IsFull bool  `json:"full,omitempty"`
}

// call is one end of a connection to an owner that is no membership. Large messages
// take the link's bulk lane, so they delay no record.
type call struct {
	conn protocol.Conn
	// timeout, unless it is zero, closes conn if one message takes longer.
	timeout time.Duration
	stop    func() bool
	// unread is the rest of the latest chunk.
	unread []byte
}

// startCall returns a call that ends with ctx.
func (c *Client) startCall(ctx context.Context, ownerName string, timeout time.Duration, request callRequest) (*call, error) {
	dialContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := c.dial(dialContext, ownerName, protocol.Binding{})
	if err != nil {
		return nil, err
	}
	started := &call{conn: conn, timeout: timeout, stop: context.AfterFunc(ctx, func() { conn.Close() })}
	if err := started.send(request); err != nil {
		started.close()
		return nil, err
	}
	return started, nil
}

func (c *call) close() {
	c.stop()
	c.conn.Close()
}

func (c *call) startTimer() (stop func() bool) {
	if c.timeout == 0 {
		return func() bool { return false }
	}
	return time.AfterFunc(c.timeout, func() { c.conn.Close() }).Stop
}

// writeChunks retains data, and sends one empty chunk for none.
func (c *call) writeChunks(data []byte) error {
	for {
		size := min(len(data), protocol.MaxDataSize)
		stop := c.startTimer()
		err := c.conn.Write(protocol.Message{Data: data[:size]})
		stop()
		if data = data[size:]; err != nil || len(data) == 0 {
			return err
		}
	}
}

func (c *call) readChunk() ([]byte, error) {
	defer c.startTimer()()
	message, err := c.conn.Read()
	return message.Data, err
}

func (c *call) send(value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if len(data) > protocol.MaxDataSize {
		return fmt.Errorf("a message has %d bytes, the limit is %d", len(data), protocol.MaxDataSize)
	}
	return c.writeChunks(data)
}

func (c *call) receive(value any) error {
	data, err := c.readChunk()
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

// Read returns the bytes of the received chunks.
func (c *call) Read(buffer []byte) (count int, err error) {
	if len(c.unread) == 0 {
		c.unread, err = c.readChunk()
	}
	count = copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, err
}

// frameBuffer collects frames into chunks.
type frameBuffer struct {
	data []byte
	// sendChunk may retain its argument.
	sendChunk func([]byte) error
}

func (b *frameBuffer) addFrame(added Entry) error {
	size := added.getFrameSize()
	if len(b.data) > 0 && len(b.data)+size > cap(b.data) {
		b.data = slices.Grow(b.data, min(8*len(b.data), chunkSize-len(b.data)+size))
	}
	if b.data = added.appendFrame(slices.Grow(b.data, size)); len(b.data) < chunkSize {
		return nil
	}
	return b.flush()
}

func (b *frameBuffer) flush() error {
	data := b.data
	if b.data = nil; len(data) == 0 {
		return nil
	}
	return b.sendChunk(data)
}
