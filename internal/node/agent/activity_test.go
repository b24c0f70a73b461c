package agent

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

func TestHostReportsOnlyActivityOfItsOwnSessions(t *testing.T) {
	l, request := newReadyLeaseTable(1, nil), newRequest(1)
	request.Binding.SessionID = record.NewSessionID().String()
	l.releaseLease(grantLease(t, l, request))
	own := event.Origin{SessionID: request.Binding.SessionID, Decoy: "decoy"}
	for _, current := range []struct {
		reported             event.Event
		isLogged, isRejected bool
	}{
		{reported: event.Program{Origin: own}, isLogged: true},
		{reported: event.Program{Origin: event.Origin{SessionID: record.NewSessionID().String(), Decoy: "decoy"}}},
		{reported: event.Program{Origin: event.Origin{SessionID: own.SessionID, Decoy: "other"}}},
		{reported: event.FileChange{Origin: own, SHA256: "../../etc/passwd"}, isRejected: true},
		{reported: event.ProxyLoss{}, isRejected: true},
	} {
		encoded, err := record.EncodeEvent(current.reported)
		testenv.RequireNoError(t, err)
		isLogged := false
		err = newActivityReporter(l, l.hosts[0], func(event.Activity) { isLogged = true }).reportActivity(encoded)
		if isLogged != current.isLogged || (err != nil) != current.isRejected {
			t.Errorf("%s: logged is %t and the error is %v", encoded, isLogged, err)
		}
	}
}
