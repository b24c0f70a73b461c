package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
)

const (
	// Version is the version of the protocol.
	Version = 2
	// HeartbeatInterval is how often an idle node repeats its last Ack.
	HeartbeatInterval = time.Second
	// ackTimeout is the silence after which an append connection is abandoned.
	// Writes move to other nodes long before it expires.
	ackTimeout     = 3 * time.Second
	connectTimeout = 3 * time.Second
	scanTimeout    = 30 * time.Second
	ackSize        = 9
	// PageRangeLimit bounds the ranges of a batch set in one frame, to about 2 MiB.
	PageRangeLimit = 32 << 10
)

// ErrCatchingUp ends a scan that returned all that its node has, but whose
// node may have lost data that other nodes still expect it to hold.
var ErrCatchingUp = errors.New("the node has not caught up")

// Operation is what a Request asks for.
type Operation string

const (
	// OperationAppend is answered by an Ack. The client then sends KindBatch
	// frames, and the node an Ack after each sync.
	OperationAppend Operation = "append"
	// OperationScan is answered by KindEntry and KindJSON frames up to a
	// KindEnd or KindPartialEnd.
	OperationScan Operation = "scan"
	// OperationStatus is answered by a Status. Another Request may follow.
	OperationStatus Operation = "status"
	// OperationRetire starts the node's retirement and is answered by a Status.
	OperationRetire Operation = "retire"
	// OperationAdopt makes the node serve archived segments and is answered by a Status.
	OperationAdopt Operation = "adopt"
	// OperationReplicate makes the node repair its batches of the Query's scope. It is answered
	// by whether another machine has them all.
	OperationReplicate Operation = "replicate"
	// OperationArbitrate is followed by the messages of package arbiter, without frames.
	OperationArbitrate Operation = "arbitrate"
	// OperationAudit makes the node look for lost batches and is answered by a Status.
	OperationAudit Operation = "audit"
	// OperationAcceptLoss ends the node's reports of the batches that are lost so far,
	// and is answered by a Status.
	OperationAcceptLoss Operation = "accept-loss"
	// OperationRelease names Batches that need no copy any more, and is answered by a
	// Status. Another Request may follow.
	OperationRelease Operation = "release"
	// OperationExchangeReceipt makes the node keep Batches, unless that is empty, for the caller
	// from another cell. It is answered by a Status with what it keeps.
	OperationExchangeReceipt Operation = "exchange-receipt"
)

// Request is the first frame of a connection.
type Request struct {
	Version int `json:"version"`
	// Node and Machine must be the receiver's, so that a stale address cannot
	// put both copies on one machine.
	Node      string    `json:"node"`
	Machine   string    `json:"machine"`
	Operation Operation `json:"operation"`
	// Lane applies to OperationAppend.
	Lane record.Lane `json:"lane,omitempty"`
	// Query applies to OperationScan and OperationReplicate.
	Query segment.Query `json:"query,omitzero"`
	// Batches holds the batches to look up for a Status. With OperationAppend, it holds
	// those that the writer has made durable.
	Batches record.BatchSet `json:"batches,omitzero"`
	// ChangeIndex applies to OperationRelease, and is the element of a record.ReleaseHistory that has Batches.
	ChangeIndex uint16 `json:"change_index,omitempty"`
	// AcceptanceTime applies to OperationRelease, and is as in Status.
	AcceptanceTime time.Time `json:"acceptance_time,omitzero"`
	// Segments applies to OperationAdopt.
	Segments []segment.Location `json:"segments,omitempty"`
	// AcceptsPages lets the node split its Status, as in Status.HasMore.
	AcceptsPages bool `json:"accepts_pages,omitempty"`
	// ListsNodes makes an OperationScan start with a KindNodes frame.
	ListsNodes bool `json:"lists_nodes,omitempty"`
	// ListsAcceptance lets an OperationScan have a KindAcceptance frame.
	ListsAcceptance bool `json:"lists_acceptance,omitempty"`
	// AwaitsAudit makes an OperationStatus look for lost batches before it answers.
	AwaitsAudit bool `json:"awaits_audit,omitempty"`
	// KeepsWritable makes an OperationRetire fail unless enough other machines accept writes.
	KeepsWritable bool `json:"keeps_writable,omitempty"`
}

// Ack is a cumulative acknowledgement, encoded as count u64 | pressure u8.
type Ack struct {
	// SyncedCount is the number of this connection's batches that are synced.
	SyncedCount uint64
	// Pressure rises from 0, with ample free space, to 255 when the disk is full.
	Pressure uint8
}

func (a Ack) encode() []byte {
	return append(binary.LittleEndian.AppendUint64(make([]byte, 0, ackSize), a.SyncedCount), a.Pressure)
}

// SendAck writes ack and flushes.
func (c *Conn) SendAck(ack Ack) error { return c.SendFrame(KindAck, ack.encode()) }

// TrySendAck is SendAck without waiting. If it returns false, SendAck must follow.
func (c *Conn) TrySendAck(ack Ack) bool {
	_, isSent := c.TrySendFrame(KindAck, ack.encode())
	return isSent
}

// ReadAck returns the next Ack, or an error if the node stays silent.
func (c *Conn) ReadAck() (Ack, error) {
	c.SetReadTimeout(ackTimeout)
	kind, body, err := c.ReadFrame()
	if err != nil {
		return Ack{}, err
	}
	if kind != KindAck || len(body) != ackSize {
		return Ack{}, fmt.Errorf("frame of kind %d has %d bytes, expected an acknowledgement of %d", kind, len(body), ackSize)
	}
	return Ack{SyncedCount: binary.LittleEndian.Uint64(body), Pressure: body[8]}, nil
}

// Dial connects to node and sends request. The connection is closed when ctx ends.
func Dial(ctx context.Context, tlsConfig *tls.Config, node config.Node, request Request) (*Conn, error) {
	dialContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := netio.Dial(dialContext, node.Address)
	if err != nil {
		return nil, err
	}
	conn, err := completeHandshake(ctx, socket, tlsConfig, pki.NewClientConn)
	if err != nil {
		return nil, err
	}
	if err := conn.sendRequest(node, request); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// DialArbiter connects to the arbiter of node. The connection is closed when ctx ends.
func DialArbiter(ctx context.Context, tlsConfig *tls.Config, node config.Node) (net.Conn, error) {
	conn, err := Dial(ctx, tlsConfig, node, Request{Operation: OperationArbitrate})
	if err != nil {
		return nil, err
	}
	return conn.GetStream(), nil
}

func (c *Conn) sendRequest(node config.Node, request Request) error {
	request.Version, request.Node, request.Machine = Version, node.Name, node.Machine
	return c.SendJSON(request)
}

// OpenAppend returns a connection on which node accepts batches for lane, and
// the node's first Ack. durable is as Request.Batches.
func OpenAppend(ctx context.Context, tlsConfig *tls.Config, node config.Node, lane record.Lane, durable record.BatchSet) (*Conn, Ack, error) {
	conn, err := Dial(ctx, tlsConfig, node, Request{Operation: OperationAppend, Lane: lane, Batches: durable})
	if err != nil {
		return nil, Ack{}, err
	}
	ack, err := conn.ReadAck()
	if err != nil {
		conn.Close()
		return nil, Ack{}, err
	}
	return conn, ack, nil
}

// Scan runs query on node and passes the results to visitor. visitNodes, unless it is nil,
// receives the capture nodes that node knows.
func Scan(ctx context.Context, tlsConfig *tls.Config, node config.Node, query segment.Query, visitor segment.Visitor, visitNodes func([]config.Node)) error {
	conn, err := Dial(ctx, tlsConfig, node, Request{Operation: OperationScan, Query: query, ListsNodes: visitNodes != nil, ListsAcceptance: visitor.VisitAcceptance != nil})
	if err != nil {
		return err
	}
	defer conn.Close()
	for {
		conn.SetReadTimeout(scanTimeout)
		kind, body, err := conn.ReadFrame()
		if err != nil || kind == KindEnd {
			return err
		}
		if kind == KindPartialEnd {
			return fmt.Errorf("%w: %s", ErrCatchingUp, body)
		}
		if err := visitFrame(kind, body, visitor, visitNodes); err != nil {
			return err
		}
	}
}

func visitFrame(kind Kind, body []byte, visitor segment.Visitor, visitNodes func([]config.Node)) error {
	switch kind {
	case KindNodes:
		var nodes []config.Node
		err := json.Unmarshal(body, &nodes)
		if err == nil && visitNodes != nil {
			visitNodes(nodes)
		}
		return err
	case KindEntry:
		entry, err := segment.DecodeEntry(body)
		if err != nil {
			return err
		}
		return visitor.VisitEntry(entry)
	case KindAcceptance:
		acceptanceTime, err := time.Parse(time.RFC3339Nano, string(body))
		if err == nil && visitor.VisitAcceptance != nil {
			visitor.VisitAcceptance(acceptanceTime)
		}
		return err
	case KindLoss:
		lostCount, err := strconv.ParseUint(string(body), 10, 64)
		if err == nil && visitor.VisitLoss != nil {
			visitor.VisitLoss(lostCount)
		}
		return err
	case KindJSON:
		var covered record.BatchSet
		if err := json.Unmarshal(body, &covered); err != nil {
			return err
		}
		return visitor.ReportProgress(covered)
	default:
		return fmt.Errorf("frame kind %d is not valid in a scan", kind)
	}
}
