package proxy

import (
	"testing"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
)

// No leg retains the inputs, since their decoy has read them after the checkpoint was encoded.
func TestInputIsRecycledOnlyAfterACommitWithoutIt(t *testing.T) {
	attached, other := make([]byte, snapshot.MinAttachmentSize), make([]byte, snapshot.MinAttachmentSize)
	r := &relay{}
	r.commits.spilled = []protocol.Message{{Data: attached}, {Data: other}}
	e := &r.commits.encoder
	e.Attach(attached)
	for commitIndex, expected := range [][]byte{other, attached} {
		e.takeAttachments()
		var next pendingCommit
		if r.takeRecyclableLocked(&next); len(next.recyclable) != 1 || &next.recyclable[0].Data[0] != &expected[0] {
			t.Fatalf("commit %d recycles %d inputs, expected only the one that it does not attach", commitIndex, len(next.recyclable))
		}
	}
}
