package index

import (
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestBlockedConsumerKeepsHashingForOthers(t *testing.T) {
	t.Parallel()
	session, directory := startMailSession(t), t.TempDir()
	blocked, waiting := openIndex(t, directory, session.cluster.NewReader()), openIndex(t, directory, session.cluster.NewReader())
	testenv.RequireNoError(t, blocked.UpdateFiles(t.Context()))
	session.sendMail("text")
	testenv.RequireNoError(t, blocked.HashDuring(t.Context(), func() error { return waiting.AwaitFiles(t.Context()) }))
	requireFeed(t, waiting, "", &Position{}, "connect", "BDAT 0 LAST", "file of 4, partial false")
}
