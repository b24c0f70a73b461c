package visit

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
)

// failingLogFile stores half of each write.
type failingLogFile struct{ logFile }

func (f failingLogFile) Write(data []byte) (int, error) {
	count, _ := f.logFile.Write(data[:len(data)/2]) // The result is an error anyway.
	return count, syscall.ENOSPC
}

// tryPromise returns the error of the view that would confirm a promise with number.
func tryPromise(t *testing.T, d *Directory, number int64) error {
	conn := d.Join(newBinding(0))
	defer conn.Close()
	message, err := encodeMessage(&request{Promise: ballot{Number: number}})
	testenv.RequireNoError(t, err)
	if err = conn.Write(message); err == nil {
		_, err = conn.Read()
	}
	return err
}

func expectFailedStore(t *testing.T, d *Directory, number int64) {
	t.Helper()
	if tryPromise(t, d, number) == nil || d.CheckStore() == nil {
		t.Fatalf("the owner has confirmed the promise %d, or is ready", number)
	}
}

// expectRecovery checks that d confirms a promise again, and that a crash keeps it.
func expectRecovery(t *testing.T, d *Directory, path string, number int64) {
	t.Helper()
	time.Sleep(2 * saveRetryLimit)
	testenv.RequireNoError(t, d.CheckStore())
	testenv.RequireNoError(t, tryPromise(t, d, number))
	crashPath, crashed := t.TempDir(), NewDirectory(returnTTL)
	copyBetweenSaves(t, d, crashPath, path)
	defer crashed.OpenStore(crashPath)()
	if promise := sendRequest(t, crashed, request{}).Promise; promise.Number != number {
		t.Errorf("the promise is %v after a crash, expected the number %d", promise, number)
	}
}

func TestStoreConfirmsNothingFromAFailedWriteUntilItHasNewFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, d := t.TempDir(), NewDirectory(returnTTL)
		defer d.OpenStore(path)()
		blobPath := filepath.Join(path, blobDirectoryName)
		testenv.RequireNoError(t, os.Rename(blobPath, blobPath+".unmounted"))
		d.store.log.mutex.Lock()
		d.store.log.current.file = failingLogFile{d.store.log.current.file}
		d.store.log.mutex.Unlock()
		expectFailedStore(t, d, 1)
		time.Sleep(time.Minute)
		expectFailedStore(t, d, 2)
		testenv.RequireNoError(t, os.Rename(blobPath+".unmounted", blobPath))
		expectRecovery(t, d, path, 3)
	})
}

func TestRemovedDirectoryConfirmsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, d := t.TempDir(), NewDirectory(returnTTL)
		defer d.OpenStore(path)()
		time.Sleep(time.Second)
		testenv.RequireNoError(t, os.RemoveAll(path))
		time.Sleep(renewalInterval)
		if d.CheckStore() == nil {
			t.Error("an idle owner without its directory is ready")
		}
		expectFailedStore(t, d, 1)
	})
}

func TestOwnerAnswersOnlyOnceItHasReadItsStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, first, second := t.TempDir(), NewDirectory(returnTTL), NewDirectory(returnTTL)
		closeFirst := first.OpenStore(path)
		defer second.OpenStore(path)()
		testenv.RequireNoError(t, tryPromise(t, first, 2))
		expectFailedStore(t, second, 0)
		closeFirst()
		time.Sleep(2 * saveRetryLimit)
		if promise := sendRequest(t, second, request{}).Promise; promise.Number != 2 {
			t.Errorf("the promise is %v, expected that of the first process", promise)
		}
		expectRecovery(t, second, path, 3)
	})
}

func TestPartialEntryHidesNoLaterOne(t *testing.T) {
	encode := func(number int64) []byte {
		return encodeEntries(storedEntry{Key: NewKey(newBinding(0)), Promise: ballot{Number: number}})
	}
	for size := range len(encode(2)) - 1 {
		for _, zeroCount := range []int{0, 100} {
			var numbers []int64
			for _, stored := range decodeEntries(slices.Concat(encode(1), encode(2)[:size], make([]byte, zeroCount), encode(3))) {
				numbers = append(numbers, stored.Promise.Number)
			}
			if !slices.Equal(numbers, []int64{1, 3}) {
				t.Errorf("with %d bytes of the second entry and %d zeros, the log has %v, expected [1 3]", size, zeroCount, numbers)
			}
		}
	}
}

func BenchmarkOpenStore(b *testing.B) {
	for _, visitCount := range []int{0, 1000, 100_000} {
		b.Run(fmt.Sprint(visitCount), func(b *testing.B) {
			path, d := b.TempDir(), NewDirectory(returnTTL)
			closeStore := d.OpenStore(path)
			var entries []repairedEntry
			for index := range visitCount {
				key := Key{Source: netip.AddrFrom4([4]byte{198, 18 + byte(index>>16), byte(index >> 8), byte(index)})}
				entries = append(entries, repairedEntry{Key: key, Record: Record{State: State{Slot: testSlot}, Ballot: ballot{Number: 1}}, Promise: ballot{Number: 1}})
			}
			d.mergeEntries(entries)
			closeStore()
			for b.Loop() {
				NewDirectory(returnTTL).OpenStore(path)()
			}
		})
	}
}
