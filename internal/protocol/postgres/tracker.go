package postgres

import (
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

// maxRequestCount bounds the frames that a server has not answered.
const maxRequestCount = 1 << 19

// request is a frontend frame that the server has not finished.
type request struct {
	frameType byte
	// statementHash identifies the text of the statement that the frame uses.
	statementHash uint64
	// pidAlias is the statement's column name for pg_backend_pid().
	pidAlias string
}

// tracker follows a server through the frames that it was sent. Counting
// ReadyForQuery is not enough: the server ignores a Sync during COPY FROM STDIN,
// and a Query between an extended-query error and the next Sync.
type tracker struct {
	mutex    sync.Mutex
	seed     maphash.Seed
	latest   request
	requests []request
	// classes holds the columns of statements that return an identifier, since
	// a prepared statement can be executed without a RowDescription.
	classes               sqlwire.Cache[uint64, []byte]
	isCopying, isSkipping bool
	ignoredSyncCount      int
	// inGreeting is set until the ReadyForQuery that answers no frame.
	inGreeting bool
}

func newTracker() *tracker {
	return &tracker{seed: maphash.MakeSeed(), classes: sqlwire.Cache[uint64, []byte]{}}
}

func (t *tracker) hasRequests() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.requests) > 0
}

func (t *tracker) trackInput(input protocol.Message) error {
	if input.Kind != KindFrame && input.Kind != sqlwire.KindFirstFragment {
		return nil
	}
	frameType, _ := OpenFrame(input.Data)
	if frameType == TypeCopyData || frameType == TypeFlush {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.requests) == maxRequestCount {
		return fmt.Errorf("the server has not answered %d frames", maxRequestCount)
	}
	if t.latest.frameType = frameType; input.Command != "" {
		t.latest.statementHash = maphash.String(t.seed, sqlwire.TruncateText(input.Command))
		t.latest.pidAlias = sqlwire.FindAlias(input.Command, pidFunction)
	}
	t.requests = append(t.requests, t.latest)
	return nil
}

// trackOutput adds column classes to a row, and returns the number of
// exchanges that output ends.
func (t *tracker) trackOutput(output *protocol.Message) (endCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The server ignores the end of a COPY that has already failed.
	for len(t.requests) > 0 && endsCopy(t.requests[0].frameType) {
		t.requests = t.requests[1:]
	}
	current := request{frameType: TypeSync}
	if len(t.requests) > 0 && !t.inGreeting {
		current = t.requests[0]
	}
	isExtended := !endsBatch(current.frameType)
	switch output.Data[0] {
	case TypeDataRow:
		appendClasses(output, t.classes[current.statementHash])
	case TypeCopyInResponse:
		t.isCopying = true
	case TypeError:
		t.finishCopy()
		t.isSkipping = isExtended
	case TypeRowDescription:
		delete(t.classes, current.statementHash)
		if classes := classifyColumns(ParseRowDescription(output.Data), current.pidAlias); classes != nil {
			t.classes.Store(current.statementHash, classes)
		}
		fallthrough
	case TypeParseComplete, TypeBindComplete, TypeCloseComplete, TypeNoData, TypeCommandComplete, TypeEmptyQueryResponse, TypePortalSuspended:
		if t.finishCopy(); isExtended {
			t.requests = t.requests[1:]
		}
	case TypeReadyForQuery:
		return t.finishBatch()
	}
	return 0
}

// finishCopy removes the frames that the current request's COPY has consumed.
func (t *tracker) finishCopy() {
	if !t.isCopying || len(t.requests) == 0 {
		return
	}
	end := 1
	for ; end < len(t.requests) && t.requests[end].frameType == TypeSync; end++ {
		t.ignoredSyncCount++
	}
	if end < len(t.requests) && endsCopy(t.requests[end].frameType) {
		end++
	}
	t.requests, t.isCopying = slices.Delete(t.requests, 1, end), false
}

// finishBatch removes the frames up to the one that ReadyForQuery answers, and
// returns the number of their exchanges.
func (t *tracker) finishBatch() int {
	if t.inGreeting {
		t.inGreeting = false
		return 1
	}
	endCount := t.ignoredSyncCount
	for len(t.requests) > 0 {
		frameType := t.requests[0].frameType
		if t.requests = t.requests[1:]; !endsBatch(frameType) {
			continue
		}
		if endCount++; frameType == TypeSync || !t.isSkipping {
			break
		}
	}
	t.ignoredSyncCount, t.isSkipping = 0, false
	return max(endCount, 1)
}
