package reduce

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// CaptureDisk is the data directory of a capture node.
type CaptureDisk struct {
	Machine   string `json:"machine"`
	Directory string `json:"directory"`
	// IsErased marks a snapshot that was taken before a fault erased the disk.
	IsErased bool `json:"is_erased,omitempty"`
}

type streamKey struct {
	sessionID   record.SessionID
	writerEpoch uint16
}

func compareKeys(a, b streamKey) int {
	return cmp.Or(a.sessionID.Compare(b.sessionID), cmp.Compare(a.writerEpoch, b.writerEpoch))
}

// ReduceCapture writes the selected streams of disk to output. A stream whose
// connect record is on other nodes has no known address, so isNeeded decides.
func (r *Reducer) ReduceCapture(ctx context.Context, disk CaptureDisk, isNeeded func(sessionID [16]byte) bool, output func(*history.LogStream)) error {
	streams := map[streamKey]*history.LogStream{}
	err := reader.ScanDirectory(ctx, disk.Directory, record.Filter{}, func(stored record.Record, syncTime time.Time) error {
		key := streamKey{sessionID: stored.Session, writerEpoch: stored.Epoch}
		if streams[key] == nil {
			streams[key] = &history.LogStream{Machine: disk.Machine, IsErased: disk.IsErased, SessionID: stored.Session, WriterEpoch: stored.Epoch, FirstSequence: stored.Sequence}
		}
		streams[key].FirstSequence = min(streams[key].FirstSequence, stored.Sequence)
		return r.addRecord(streams[key], stored, r.getOffset(syncTime))
	})
	if err != nil {
		return fmt.Errorf("scan capture directory %s: %w", disk.Directory, err)
	}
	for _, key := range slices.SortedFunc(maps.Keys(streams), compareKeys) {
		stream := streams[key]
		if (stream.Connect == nil && isNeeded(key.sessionID)) || (stream.Connect != nil && r.isSelected(stream.Connect.Flow, stream.Connect.Time)) {
			output(stream)
		}
	}
	return nil
}

func (r *Reducer) addRecord(stream *history.LogStream, stored record.Record, syncTime time.Duration) error {
	switch stored.Type {
	case record.Wire:
		stream.Wire = append(stream.Wire, history.WireRecord{
			Sequence:   stored.Sequence,
			Size:       int64(len(stored.Payload)),
			Checksum:   crc32.ChecksumIEEE(stored.Payload),
			SyncTime:   syncTime,
			AppendTime: r.getOffset(stored.Time),
		})
	case record.Output:
		message, err := stored.DecodeMessage()
		if message.Has(protocol.End) {
			stream.ReplyEnds = append(stream.ReplyEnds, stored.Sequence)
		}
		return err
	case record.Event:
		details, err := stored.DecodeEvent()
		switch details := details.(type) {
		case event.Connect:
			stream.Connect = &history.Connect{Flow: history.Flow{Source: details.Source, Target: details.Target}, Time: r.getOffset(stored.Time), Proxy: details.Proxy}
		case event.Migration:
			stream.Migrations = append(stream.Migrations, history.Connect{Time: r.getOffset(stored.Time), Proxy: details.To})
		case event.Vote:
			vote := history.VoteRecord{Sequence: stored.Sequence, IsReadInTime: map[string]bool{}}
			for _, ballot := range details.Ballots {
				if ballot.IsReadInTime != nil {
					vote.IsReadInTime[ballot.Decoy] = *ballot.IsReadInTime
				}
			}
			if len(vote.IsReadInTime) > 0 {
				stream.Votes = append(stream.Votes, vote)
			}
		case event.Attach:
			stream.Owners = append(stream.Owners, history.OwnerRecord{
				Sequence: stored.Sequence, LegNumber: details.Leg, Decoy: details.Decoy, Tier: details.Tier, SyncTime: syncTime, AppendTime: r.getOffset(stored.Time),
			})
		case event.Commit:
			stream.Owners = append(stream.Owners, history.OwnerRecord{
				Sequence: stored.Sequence, Epoch: details.Epoch, LegNumber: details.Leg,
				Decoy: details.Decoy, Tier: details.Tier, Cause: details.Cause, SyncTime: syncTime, AppendTime: r.getOffset(stored.Time),
			})
		}
		return err
	}
	return nil
}
