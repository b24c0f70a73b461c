package control

import "encoding/binary"

// TakeDeltas has a result of AppendDelta. The guest applies its deltas, unless IsExpected is set,
// and adds them to the expected state of a session.
type TakeDeltas struct {
	SessionNumber int
	// Batch is empty if the request carries a file that holds FileSize bytes instead.
	Batch      string
	FileSize   int
	IsExpected bool
	// Host is the origin of the logins that the deltas record.
	Host string
}

func (r *TakeDeltas) listFields() (requestCode, []any) {
	return codeTakeDeltas, []any{&r.SessionNumber, &r.Batch, &r.FileSize, &r.IsExpected, &r.Host}
}

// Values of CheckFiles.Step.
const (
	// RecordBaseline makes each later change a difference, unless a delta describes it.
	RecordBaseline = iota
	// CompareFiles is answered with the difference in Reply.Text.
	CompareFiles
	// ForgetExpectation frees the expected state.
	ForgetExpectation
)

// CheckFiles is a step in the comparison of the files with the expected state of a session.
type CheckFiles struct{ SessionNumber, Step int }

func (r *CheckFiles) listFields() (requestCode, []any) {
	return codeCheckFiles, []any{&r.SessionNumber, &r.Step}
}

// AppendDelta adds a delta to the batch of a TakeDeltas.
func AppendDelta(batch, operations, payload []byte) []byte {
	for _, part := range [][]byte{operations, payload} {
		batch = append(binary.AppendUvarint(batch, uint64(len(part))), part...)
	}
	return batch
}

// ReadDeltas calls take with the arguments of each AppendDelta, up to its first error.
func ReadDeltas(batch []byte, take func(operations, payload []byte) error) error {
	d := decoder{packet: batch}
	for len(d.packet) > 0 && d.err == nil {
		if operations, payload := d.readBytes(), d.readBytes(); d.err == nil {
			d.err = take(operations, payload)
		}
	}
	return d.err
}
