package decoyhost

import (
	"bytes"
	"io"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"

	"decoysplice/internal/decoy"
	"decoysplice/internal/link"
	"decoysplice/internal/node/decoyhost/changefeed"
	"decoysplice/internal/protocol"
)

// getRecordEncoder returns an encoder of which only EncodeAll is used.
var getRecordEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
	const maxConcurrency = 8
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(windowSize), zstd.WithZeroFrames(true),
		zstd.WithEncoderConcurrency(min(runtime.GOMAXPROCS(0), maxConcurrency)))
})

// recordSession wraps conn, a session of the slot. Without canRestore, the session reports only that it has no records.
func (s *suspendableSlot) recordSession(conn protocol.Conn, request link.OpenRequest, canRestore bool) *changefeed.Session {
	source := changefeed.Source{Encode: s.encodeRecord}
	if canRestore {
		source.Slot, _ = s.getResident().(decoy.RecordingSlot)
	}
	session := s.changes.OpenSession(conn, source, request.ChangeSequence)
	if request.RecordsChanges {
		session.RecordChanges()
	}
	return session
}

// encodeRecord returns one zstd frame. An archive or a base and the later changes therefore decode as one stream.
func (s *suspendableSlot) encodeRecord(record []byte, isBase bool) ([]byte, error) {
	encoder, err := getRecordEncoder()
	if err != nil {
		return nil, err
	}
	if isBase {
		var base bytes.Buffer
		err = writeArchiveContent(&base, s.getHeader(), func(output io.Writer) error {
			_, err := output.Write(record)
			return err
		})
		record = base.Bytes()
	}
	return encoder.EncodeAll(record, nil), err
}
