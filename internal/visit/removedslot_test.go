package visit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/protocol"
)

func TestOwnerThatHasMissedASlotsRemovalBlocksNoLogin(t *testing.T) {
	names := []string{"a", "b", "c"}
	for _, outdatedName := range names {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(2 * returnTTL)
			owners := map[string]*Directory{}
			for _, name := range names {
				owners[name] = NewDirectory(returnTTL)
				sendRequest(t, owners[name], request{Record: Record{State: State{Slot: testSlot}, Ballot: ballot{Number: 1}}})
				if name != outdatedName {
					sendRequest(t, owners[name], request{Record: Record{Ballot: ballot{Number: 2}}})
				}
				sendRequest(t, owners[name], request{Promise: ballot{Number: 3}})
			}
			client := NewClient(func(_ context.Context, name string, binding protocol.Binding) (protocol.Conn, error) {
				return owners[name].Join(binding), nil
			})
			client.SetOwners(Owners{Agents: names}, returnTTL)
			m := joinSession(client, 0, "login")
			defer leaveVisit(m)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if state, err := m.Enter(ctx); err != nil || state.HasSlot() {
				t.Errorf("with the outdated owner %s, the slot is %v and the error %v, expected neither", outdatedName, state.Slot, err)
			}
		})
	}
}
