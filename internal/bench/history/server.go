package history

import "time"

// Leg is one connection to a decoy, reduced from the stand-in's journal.
type Leg struct {
	Flow        Flow
	ConnectTime time.Duration
	// Number tells apart the legs of one attacker connection.
	Number   int
	Decoy    string
	Tier     string
	OpenTime time.Duration
	// CloseTime is zero if the decoy's process ended first.
	CloseTime time.Duration
	Commands  Commands
	Uploads   []Upload
	// LastLines describes the Commands that are scripts on stdin, by their index.
	LastLines map[int]LastLine
}

// LastLine is the latest line of a script that a decoy received.
type LastLine struct {
	InputTime time.Duration
	// ServiceTime ends with the last output, and is zero if there was none.
	ServiceTime time.Duration
}

// Command is a command that a decoy received.
type Command struct {
	Text string
	// Output has the form of Exchange.Output.
	Output string
	// ExitStatus is that of an SSH command, in decimal.
	ExitStatus string
	// Columns is as in Exchange.
	Columns   string
	InputTime time.Duration
	// ServiceTime is at least TimeResolution, or zero if the reply did not complete.
	ServiceTime time.Duration
	// InjectedDelay is a part of ServiceTime, and is set even if that is zero.
	InjectedDelay time.Duration
}

// Upload is an SFTP upload that a decoy received.
type Upload struct {
	// Size includes the packet headers.
	Size int64
	// Checksum is the CRC-32 (IEEE) of the written data.
	Checksum uint32
	// ServiceTime is that of the last packet.
	ServiceTime time.Duration
}

// LogStream is what one capture node stored about one connection from one proxy.
type LogStream struct {
	Machine string
	// IsErased reports that an injected fault later erased this copy.
	IsErased  bool
	SessionID [16]byte
	// WriterEpoch rises when another proxy takes the connection over.
	WriterEpoch uint16
	// FirstSequence is the lowest sequence number among all the stored records.
	FirstSequence uint64
	// Connect is nil if another node holds the connection's first record.
	Connect *Connect
	// Migrations names each later proxy, without a Flow.
	Migrations []Connect
	Wire       WireRecords
	// ReplyEnds holds the sequence numbers of the outputs that end an exchange.
	ReplyEnds []uint64
	Owners    []OwnerRecord
	// Votes holds those that have a late ballot.
	Votes []VoteRecord
}

// VoteRecord is a stored vote event.
type VoteRecord struct {
	Sequence uint64
	// IsReadInTime has the decoy of each late ballot as a key.
	IsReadInTime map[string]bool
}

// Connect identifies the connection of a LogStream.
type Connect struct {
	Flow  Flow
	Time  time.Duration
	Proxy string
}

// WireRecord is a stored piece of the attacker's byte stream.
type WireRecord struct {
	Sequence uint64
	Size     int64
	// Checksum is the CRC-32 (IEEE) of the piece.
	Checksum uint32
	SyncTime time.Duration
	// AppendTime is by the proxy's clock. It is zero if the evidence lacks it.
	AppendTime time.Duration
}

// OwnerRecord is a stored attach (epoch 0) or commit event. Decoy produced the
// output that follows it.
type OwnerRecord struct {
	Sequence  uint64
	Epoch     uint32
	LegNumber int
	Decoy     string
	Tier      string
	Cause     string
	SyncTime  time.Duration
	// AppendTime is as in WireRecord.
	AppendTime time.Duration
}
