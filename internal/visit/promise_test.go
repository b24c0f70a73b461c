package visit

import (
	"os"
	"testing"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/base/testenv"
)

// sendRequest returns the owner's view after next, on a connection of its own.
func sendRequest(t *testing.T, d *Directory, next request) (answer view) {
	conn := d.Join(newBinding(0))
	defer conn.Close()
	message, err := encodeMessage(&next)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, conn.Write(message))
	message, err = conn.Read()
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, snapshot.Decode(message.Data, &answer))
	return answer
}

// copyBetweenSaves copies the files of d from sourcePath, as a crash of its process would leave them.
func copyBetweenSaves(t *testing.T, d *Directory, targetPath, sourcePath string) {
	testenv.WaitUntil(t, "no save is in progress", func() bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if !d.store.saveTime.IsZero() {
			return false
		}
		testenv.RequireNoError(t, os.CopyFS(targetPath, os.DirFS(sourcePath)))
		return true
	})
}

func TestPromiseOutlivesItsConnectionAndItsOwner(t *testing.T) {
	path, crashPath, first := t.TempDir(), t.TempDir(), NewDirectory(returnTTL)
	closeStore := first.OpenStore(path)
	sendRequest(t, first, request{Promise: ballot{Number: 2}})
	copyBetweenSaves(t, first, crashPath, path)
	closeStore()
	restarted, crashed := NewDirectory(returnTTL), NewDirectory(returnTTL)
	defer restarted.OpenStore(path)()
	defer crashed.OpenStore(crashPath)()
	for name, d := range map[string]*Directory{"close": first, "restart": restarted, "crash": crashed} {
		if sendRequest(t, d, request{Record: Record{Ballot: ballot{Number: 1}}}).Record.hasState() {
			t.Errorf("after a %s, the owner has accepted a ballot below its promise", name)
		}
	}
}
