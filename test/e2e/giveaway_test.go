package e2e

import (
	"path/filepath"
	"testing"

	"decoysplice/internal/lab"
)

func TestEscalatingGiveawayRuleSeesDownloads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{
		CheapCounts: map[string]int{"ssh": 2},
		Rules:       []byte("{version: 1, hold_timeout_ms: 60000, giveaway: [{name: passwd, pattern: 'root:x:0', escalate: true}]}"),
	})
	for _, method := range []string{"sftp", "scp"} {
		g := c.takeTarget(t, "ssh")
		fileTransfer{target: g, master: g.openMaster(), method: method}.copyFile("target:/etc/passwd", filepath.Join(t.TempDir(), "passwd"))
		g.expectSession("full", "committed")
	}
}
