package proxy

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session"
	"decoysplice/internal/visit"
)

// idleEffects lets a machine exist whose first leg never opens.
type idleEffects struct{ session.Effects }

func (idleEffects) OpenLeg(session.LegID, protocol.Tier, bool, []string) {}

func TestMovedSessionWaitsForItsVisitsOwners(t *testing.T) {
	// A shell's slot counts as written, so its output also waits for the dirty mark.
	for name, admissions := range map[string][]bool{"modbus": {false, true}, "ssh": {false, false, true}} {
		t.Run(name, func(t *testing.T) { checkAdmissionsOfMovedSession(t, name, admissions) })
	}
}

func checkAdmissionsOfMovedSession(t *testing.T, protocolName string, admissions []bool) {
	synctest.Test(t, func(t *testing.T) {
		directory, slot := visit.NewDirectory(time.Hour), visit.Slot{Decoy: "full-1", SessionID: "first"}
		client := visit.NewClient(func(_ context.Context, _ string, binding protocol.Binding) (protocol.Conn, error) {
			time.Sleep(time.Second)
			return directory.Join(binding), nil
		})
		client.SetOwners(visit.Owners{Agents: []string{"agent"}}, time.Hour)
		first := client.Join(protocol.Binding{SessionID: slot.SessionID, Protocol: protocolName}, func(*visit.Member) {})
		first.SetSlot(slot, 0)
		first.Leave()
		<-first.Done()

		r := &relay{connection: &connection{settings: &settings{}, binding: protocol.Binding{SessionID: "moved", Protocol: protocolName}}, machine: session.New(session.Options{Effects: idleEffects{}, Returning: true})}
		r.visit.member, r.visit.slot = client.Join(r.binding, func(*visit.Member) {}), slot
		r.legs = map[session.LegID]*leg{0: {}}
		defer r.visit.member.Leave()
		for _, expected := range admissions {
			if isAdmitted := (*effects)(r).AdmitOutput(); isAdmitted != expected {
				t.Errorf("the admission is %t while the known slot is %v", isAdmitted, r.visit.member.GetStatus().Slot)
			}
			time.Sleep(2 * time.Second)
		}
		if status := r.visit.member.GetStatus(); status.Slot != slot || status.HasWriter("moved") != (protocolName == "ssh") {
			t.Errorf("the state is %+v, expected the slot %v with a mark only for a shell", status.State, slot)
		}
	})
}
