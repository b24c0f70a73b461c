package integration

import (
	"bytes"
	"errors"
	"io/fs"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

func TestClockJumpExpiresNothing(t *testing.T) {
	cluster := startSealingCluster(t, "a", "b")
	attacker, jumping := writeSealedSession(t, cluster), cluster.Nodes[0]
	jumping.Stop()
	// To the node, its wall clock is a year ahead after the restart. It saves no trailing zeros.
	savedClock := segment.EncodeChecksummed(time.Now().AddDate(-1, 0, 0).Truncate(time.Second).Format("2006-01-02T15:04:05.000Z07:00"))
	file, err := jumping.Volume.Create("clock")
	testenv.RequireNoError(t, err)
	_, err = file.WriteAt(savedClock, 0)
	testenv.RequireNoError(t, errors.Join(err, file.Close()))
	jumping.Start()
	setStorage(config.Storage{Retention: time.Nanosecond}, jumping)
	testenv.WaitUntil(t, "a pass has saved the clock", func() bool {
		current, err := fs.ReadFile(jumping.Volume, "clock")
		return err == nil && !bytes.Equal(current, savedClock)
	})
	restartNodes(jumping) // The stop waits for that pass.
	attacker.requireTwoCopies(t, cluster.NewReader())
}

func TestRetentionAppliesAtOnceAfterATimeWithoutIt(t *testing.T) {
	cluster := startSealingCluster(t, "a", "b")
	first := cluster.Nodes[0]
	first.Stop()
	// The node last had a retention a year ago.
	file, err := first.Volume.Create("clock")
	testenv.RequireNoError(t, err)
	_, err = file.WriteAt(segment.EncodeChecksummed(time.Now().AddDate(-1, 0, 0)), 0)
	testenv.RequireNoError(t, errors.Join(err, file.Close()))
	first.Start()
	writeSealedSession(t, cluster)
	originalSize := first.RequestStatus(transport.OperationStatus).StoredBytes
	setStorage(config.Storage{}, first)
	testenv.WaitUntil(t, "a pass has run", func() bool { return first.RequestStatus(transport.OperationStatus).StoredBytes < originalSize/4 })
	setStorage(config.Storage{Retention: time.Nanosecond}, first)
	waitForNoLocalSegments(t, first)
}

func TestUnconfirmedSettingsKeepTheRetentionClock(t *testing.T) {
	cluster := startSealingCluster(t, "a", "b")
	jumping := cluster.Nodes[0]
	// To the node, its wall clock is a year ahead.
	savedClock := segment.EncodeChecksummed(time.Now().AddDate(-1, 0, 0))
	file, err := jumping.Volume.Create("clock")
	testenv.RequireNoError(t, err)
	_, err = file.WriteAt(savedClock, 0)
	testenv.RequireNoError(t, errors.Join(err, file.Close()))
	attacker := writeSealedSession(t, cluster)
	originalSize := jumping.RequestStatus(transport.OperationStatus).StoredBytes
	testenv.RequireNoError(t, jumping.SetUnconfirmedStorage(config.Storage{Retention: time.Nanosecond, MiBPerSecond: 1000}))
	testenv.WaitUntil(t, "a pass has run", func() bool { return jumping.RequestStatus(transport.OperationStatus).StoredBytes < originalSize/4 })
	restartNodes(jumping) // The stop waits for that pass.
	if current, err := fs.ReadFile(jumping.Volume, "clock"); !bytes.Equal(current, savedClock) {
		t.Errorf("the clock file has %q, expected %q; error %v", current, savedClock, err)
	}
	attacker.requireTwoCopies(t, cluster.NewReader())
}

func TestRejectedSettingsEndTheFormerRetention(t *testing.T) {
	cluster := startSealingCluster(t, "a", "b")
	first := cluster.Nodes[0]
	setStorage(config.Storage{Retention: time.Nanosecond}, first)
	if first.TrySetStorage(config.Storage{Archive: &config.Archive{CredentialsFile: t.TempDir()}}) == nil {
		t.Fatal("a directory was accepted as the credentials")
	}
	attacker := openSession(cluster.NewWriter("proxy"))
	attacker.writeExchanges(t, 40)
	writtenSize := cluster.Nodes[1].RequestStatus(transport.OperationStatus).StoredBytes
	testenv.WaitUntil(t, "a pass has run", func() bool { return first.RequestStatus(transport.OperationStatus).StoredBytes < writtenSize/4 })
	if count := countLocalSegments(first); count == 0 {
		t.Error("the segments have expired")
	}
	attacker.requireTwoCopies(t, cluster.NewReader())
}
