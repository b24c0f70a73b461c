package transcript

import (
	"errors"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

func TestBudgetRefusesTheLargestTranscriptsFirst(t *testing.T) {
	const totalLimit = 16 << 20
	var budget Budget
	entry := Entry{Message: protocol.Message{Data: make([]byte, 64<<10)}}
	writeTranscript := func(size int64) (written *Transcript, err error) {
		written = New(t.TempDir(), 1<<30)
		written.SetBudget(&budget, totalLimit)
		for err == nil && written.Size() < size {
			err = written.Append(entry)
		}
		return written, err
	}
	first, firstErr := writeTranscript(7 << 20)
	refused, refusal := writeTranscript(7 << 20)
	small, smallErr := writeTranscript(2 << 20)
	info, err := refused.file.Stat()
	testenv.RequireNoError(t, errors.Join(firstErr, smallErr, err))
	if refusal == nil || info.Size() != 0 || budget.GetUsedSize() > first.Size()+small.Size() {
		t.Errorf("the second transcript has error %v and a file of %d bytes, with %d bytes in use", refusal, info.Size(), budget.GetUsedSize())
	}
	testenv.RequireNoError(t, errors.Join(first.Close(), refused.Close(), small.Close()))
	if usedSize := budget.GetUsedSize(); usedSize != 0 {
		t.Errorf("%d bytes are in use after the last close, expected 0", usedSize)
	}
}
