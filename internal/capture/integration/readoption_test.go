package integration

import (
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/config"
)

func TestLongerRetentionAdoptsExpiredSegmentsWithoutARestart(t *testing.T) {
	bucket, cluster := capturetest.StartBucket(t, nil), startCluster(t, fastRepair, "a", "b")
	attacker := openSession(cluster.NewWriter("proxy"))
	attacker.writeExchanges(t, 5)
	uploadSegments(t, bucket, 0, cluster.Nodes...)
	setStorage(config.Storage{Archive: &bucket.Settings, Retention: time.Nanosecond}, cluster.Nodes...)
	testenv.WaitUntil(t, "the records have expired", func() bool {
		recordCount := 0
		return cluster.NewReader().Read(t.Context(), record.Filter{}, func(reader.Entry) error { recordCount++; return nil }) == nil && recordCount == 0
	})
	setStorage(config.Storage{Archive: &bucket.Settings, Retention: time.Hour}, cluster.Nodes...)
	attacker.waitForTwoCopies(t, cluster.NewReader())
}

func TestLongerRetentionRestoresTheCopyThatExpiredFirst(t *testing.T) {
	cluster := startSealingCluster(t, "a", "b")
	attacker, first := writeSealedSession(t, cluster), cluster.Nodes[0]
	for _, retention := range []time.Duration{time.Hour, 0} {
		setStorage(config.Storage{Retention: time.Nanosecond}, first)
		waitForNoLocalSegments(t, first)
		restartNodes(first)
		setStorage(config.Storage{Retention: retention}, first)
		attacker.waitForTwoCopies(t, cluster.NewReader())
	}
}
