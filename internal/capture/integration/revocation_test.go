package integration

import (
	"testing"
	"time"

	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/pki"
)

func TestRestartedNodeLearnsRevocationsFromItsPeer(t *testing.T) {
	for name, isErased := range map[string]bool{"empty disk": true, "old disk": false} {
		t.Run(name, func(t *testing.T) {
			cluster := startSealingCluster(t, "a", "b")
			attacker, restarted := writeSealedSession(t, cluster), cluster.Nodes[0]
			revoked := cluster.Authority.Issue("former-analyst", pki.RoleAnalyst)
			notBefore := revoked.ListRevocations()[revoked.Name]
			if restarted.Stop(); isErased {
				restarted.Volume = capturetest.NewVolume()
			}
			cluster.Nodes[1].Credentials.AddRevocations(pki.Revocations{revoked.Name: notBefore.Add(time.Second)})
			restarted.Start()
			requireRefusal := func() {
				t.Helper()
				recordCount := 0
				log := reader.NewLive(revoked.ClientConfig(pki.RoleCapture), cluster.ListCaptures())
				if err := log.Read(t.Context(), record.Filter{}, func(reader.Entry) error { recordCount++; return nil }); err == nil || recordCount > 0 {
					t.Errorf("the revoked certificate read %d records, with the error %v", recordCount, err)
				}
			}
			requireRefusal()
			attacker.waitForTwoCopies(t, cluster.NewReader())
			requireRefusal()
		})
	}
}
