package visit

import (
	"errors"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
)

func newTestIdentity(hostname string) Identity {
	return NewIdentity(protocol.Binding{Hostname: hostname}, "")
}

func TestIdentityRestoresTheBindingAndTheRole(t *testing.T) {
	expected := protocol.Binding{
		Persona: "web", Hostname: "shop-1", BootTime: time.Unix(1e9, 0).UTC(), IsVaried: true,
		Listeners: []protocol.Listener{{Port: 22, Protocol: "ssh"}}, VisitProtocol: "ssh",
	}
	for _, role := range []*persona.Role{nil, {Name: "shop", Files: map[string]string{"/var/shop/key": "\xff\x00"}, Database: "shop", SQLSeed: "SELECT 1"}} {
		identity, actual := NewIdentity(expected, EncodeRole(role)), protocol.Binding{Hostname: "other", VisitProtocol: "mysql"}
		decoded, err := identity.DecodeRole()
		testenv.RequireNoError(t, errors.Join(err, identity.ApplyTo(&actual)))
		if !reflect.DeepEqual(actual, expected) || !reflect.DeepEqual(decoded, role) {
			t.Errorf("the binding is %+v and the role %+v, expected %+v and %+v", actual, decoded, expected, role)
		}
	}
}

func TestFirstChangeStoresTheIdentityAndExcludesAnother(t *testing.T) {
	for name, change := range map[string]func(m *Member, version uint64){
		"a delta": func(m *Member, version uint64) { m.Append(version+1, protocol.Delta{Operations: []byte("x")}) },
		"a slot":  func(m *Member, version uint64) { m.SetDirtySlot(Slot{SessionID: m.binding.SessionID}, version) },
		"a split": func(m *Member, _ uint64) { m.MarkSplit(true) },
		"a login": func(m *Member, _ uint64) { m.StoreIdentity() },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(3)
			first, second := c.joinVisit(0), c.joinVisit(0)
			defer leaveVisit(first)
			defer leaveVisit(second)
			first.SetIdentity(newTestIdentity("first"))
			second.SetIdentity(newTestIdentity("second"))
			if state, err := first.ReadCommittedState(t.Context()); err != nil || state.HasBegun() {
				t.Fatalf("%s: a reader has left the state %+v and the error %v", name, state, err)
			}
			change(first, 0)
			expected, err := first.WaitForChanges(t.Context())
			if err != nil || expected.Identity != newTestIdentity("first") {
				t.Fatalf("%s: the identity is %+v with the error %v, expected the first", name, expected.Identity, err)
			}
			time.Sleep(time.Second) // The second member gets the record.
			change(second, expected.Version)
			_, _ = second.WaitForChanges(t.Context()) // The status has the error.
			actual, _ := first.ReadCommittedState(t.Context())
			if status := second.GetStatus(); actual != expected || status.HasQuorum || !errors.Is(status.AppendErr, ErrOtherIdentity) {
				t.Errorf("%s: the state has changed (%t), or the second member has a quorum (%t) or the error %v", name, actual != expected, status.HasQuorum, status.AppendErr)
			}
		})
	}
}

func TestVisitOfAnEarlierReleaseGetsTheIdentityOfItsNextLogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(3)
		c.publishSlot(0)
		m := c.joinVisit(0)
		defer leaveVisit(m)
		_, err := m.Enter(t.Context())
		testenv.RequireNoError(t, err)
		m.SetIdentity(newTestIdentity("current"))
		if state, err := m.ReadCommittedState(t.Context()); err != nil || state.Slot != testSlot || state.Identity != newTestIdentity("current") {
			t.Errorf("the state is %+v with the error %v, expected the slot and the identity", state, err)
		}
	})
}
