package checker

import (
	"testing"
	"time"

	"decoysplice/internal/bench/history"
)

func TestRecordOfEarlierConnectionOnSamePortsIsNotAttributed(t *testing.T) {
	later := &trace{Connection: &history.Connection{OpenTime: 5 * time.Minute}}
	index := traceIndex{later.Flow: {later}}
	if index.findTrace(later.Flow, later.OpenTime+time.Second) != later {
		t.Error("the connection's own record was not attributed to it")
	}
	if index.findTrace(later.Flow, time.Minute) != nil {
		t.Error("a record from four minutes earlier was attributed to the connection")
	}
}
