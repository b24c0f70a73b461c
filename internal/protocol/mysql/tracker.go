package mysql

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

const (
	// maxRequestCount bounds the commands that a server has not answered.
	maxRequestCount = 1 << 16
	// maxColumnCount is the server's limit on the columns of a table.
	maxColumnCount = 4096
)

// request is a command that has a reply.
type request struct {
	code, statementID uint64
	// opensCursor is needed beside StatusCursorExists, which the cursor of a
	// stored program sets too.
	opensCursor bool
	mentionsID  bool
	// idColumnName names a result column that holds connection ids.
	idColumnName string
}

// replyState names the packet that a reply has next.
type replyState uint8

const (
	stateIdle replyState = iota
	stateResult
	stateParameters
	stateColumns
	stateColumnsEnd
	stateRows
)

// tracker reads a server's packets and determines their kinds.
type tracker struct {
	mutex    sync.Mutex
	requests []request

	// readOutput owns the other fields.
	reader       *sqlwire.FrameReader
	capabilities Capabilities
	current      request
	state        replyState
	// parameterCount includes the EOF packet after the parameters.
	parameterCount, columnCount int
	classes                     []columnClass
	// statementClasses serves executions whose reply omits the columns.
	statementClasses sqlwire.Cache[uint64, []columnClass]
	preparedID       uint64
	// isContinued is set if the next packet continues a payload.
	isContinued bool
}

func newTracker(reader *sqlwire.FrameReader, capabilities Capabilities) *tracker {
	return &tracker{reader: reader, capabilities: capabilities, statementClasses: sqlwire.Cache[uint64, []columnClass]{}}
}

func (t *tracker) trackInput(input protocol.Message) error {
	if !input.Has(protocol.Submit) {
		return nil
	}
	payload := OpenPacket(input.Data)
	added := request{code: payload.ReadUint(1), statementID: payload.ReadUint(4), mentionsID: mentionsConnectionID(input.Command)}
	added.opensCursor = added.code == CommandExecute && payload.ReadUint(1) != 0
	if added.mentionsID {
		added.idColumnName = sqlwire.FindAlias(input.Command, idFunction)
		if strings.Contains(strings.ToLower(input.Command), "processlist") {
			added.idColumnName = "id"
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.requests) == maxRequestCount {
		return fmt.Errorf("the server has not answered %d commands", maxRequestCount)
	}
	t.requests = append(t.requests, added)
	return nil
}

// takeRequest returns the zero request for output that no command has caused.
func (t *tracker) takeRequest() (taken request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.requests) > 0 {
		taken, t.requests = t.requests[0], t.requests[1:]
	}
	if taken.statementID == latestStatementID {
		taken.statementID = t.preparedID
	}
	return taken
}

// canHoldConnectionID reports whether the latest output can hold a connection id.
func (t *tracker) canHoldConnectionID() bool {
	return t.current.mentionsID || slices.ContainsFunc(t.classes, func(class columnClass) bool { return class&classConnectionID != 0 })
}

func (t *tracker) readOutput() (protocol.Message, error) {
	if t.reader.HasFragment() {
		return t.reader.ReadFragment()
	}
	output, err := readPacket(t.reader, KindControl)
	if err != nil {
		return output, err
	}
	isContinuation := t.isContinued
	if t.isContinued = getPayloadSize(output.Data) == maxPayloadSize; isContinuation {
		return output, nil
	}
	if t.state == stateIdle {
		t.beginReply()
	}
	if kind := t.advanceState(OpenPacket(output.Data)); output.Kind == KindControl {
		output.Kind = kind
	}
	if output.Kind == KindTextRow || output.Kind == KindBinaryRow {
		output.Data = append(output.Data, t.classes...)
	}
	if t.state == stateIdle {
		output.Flags = protocol.End
	}
	return output, nil
}

func (t *tracker) beginReply() {
	t.current, t.state, t.classes = t.takeRequest(), stateResult, nil
	if hasStatementID(t.current.code) {
		t.classes = t.statementClasses[t.current.statementID]
	}
	if code := t.current.code; code == CommandFetch || code == CommandFieldList || code == CommandBinlogDump {
		t.state = stateRows
	}
}

func (t *tracker) advanceState(payload *sqlwire.Cursor) protocol.Kind {
	marker := peekMarker(payload)
	switch {
	case marker == MarkerError:
		if payload.ReadBytes(1); payload.ReadUint(2) == progressCode {
			return KindControl
		}
		t.state = stateIdle
		return KindError
	case t.state == stateResult:
		return t.beginResult(payload, marker)
	case t.state == stateParameters:
		if t.parameterCount--; t.parameterCount == 0 {
			t.beginPreparedColumns()
		}
	case t.state == stateColumns:
		t.addColumn(payload)
		return KindColumn
	case t.state == stateColumnsEnd:
		if t.state = stateRows; t.current.code == CommandPrepare || t.current.opensCursor && t.readStatus(payload)&StatusCursorExists != 0 {
			t.state = stateIdle
		}
	case marker == MarkerEOF && !t.isContinued:
		t.finishResult(payload)
	case hasStatementID(t.current.code):
		return KindBinaryRow
	case t.current.code == CommandQuery || t.current.code == CommandProcessInfo:
		return KindTextRow
	}
	return KindControl
}

func (t *tracker) beginResult(payload *sqlwire.Cursor, marker int) protocol.Kind {
	switch code := t.current.code; {
	case code == CommandPrepare:
		t.beginPrepared(payload)
		return KindPrepared
	case code != CommandQuery && code != CommandProcessInfo && !hasStatementID(code):
		t.state = stateIdle
	case marker == MarkerOK:
		t.finishResult(payload)
	case marker == MarkerNull:
		return KindFileRequest
	default:
		t.columnCount = readLength(payload)
		if t.capabilities.Has(CapabilityCacheMetadata) && payload.ReadUint(1) == 0 {
			t.finishColumns()
		} else {
			t.state, t.classes = stateColumns, nil
		}
	}
	return KindControl
}

func (t *tracker) beginPrepared(payload *sqlwire.Cursor) {
	payload.ReadBytes(1)
	t.preparedID, t.columnCount, t.parameterCount = payload.ReadUint(4), int(payload.ReadUint(2)), int(payload.ReadUint(2))
	t.current.statementID, t.state = t.preparedID, stateParameters
	if t.parameterCount == 0 {
		t.beginPreparedColumns()
	} else if !t.capabilities.Has(CapabilityDeprecateEOF) {
		t.parameterCount++
	}
}

func (t *tracker) beginPreparedColumns() {
	if t.state = stateColumns; t.columnCount == 0 {
		t.state = stateIdle
	}
}

func (t *tracker) addColumn(payload *sqlwire.Cursor) {
	if len(t.classes) < maxColumnCount {
		t.classes = append(t.classes, classifyColumn(ReadColumn(payload), t.current.idColumnName))
	}
	if t.columnCount--; t.columnCount <= 0 {
		t.finishColumns()
	}
}

func (t *tracker) finishColumns() {
	if t.current.code == CommandPrepare || hasStatementID(t.current.code) {
		t.statementClasses.Store(t.current.statementID, t.classes)
	}
	switch {
	case !t.capabilities.Has(CapabilityDeprecateEOF):
		t.state = stateColumnsEnd
	case t.current.code == CommandPrepare:
		t.state = stateIdle
	default:
		t.state = stateRows
	}
}

func (t *tracker) finishResult(payload *sqlwire.Cursor) {
	status := t.readStatus(payload)
	if status&StatusStateChanged != 0 {
		sortVariableChanges(payload)
	}
	if t.state = stateIdle; status&StatusMoreResults != 0 {
		t.state = stateResult
	}
}

// readStatus returns the status flags of an OK or EOF payload.
func (t *tracker) readStatus(payload *sqlwire.Cursor) uint64 {
	if payload.ReadUint(1) == MarkerEOF && !t.capabilities.Has(CapabilityDeprecateEOF) {
		payload.ReadBytes(2) // The warning count.
	} else {
		readLength(payload) // The affected row count.
		readLength(payload) // The last insert id.
	}
	return payload.ReadUint(2)
}
