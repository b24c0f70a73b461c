package decoyhost

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"decoysplice/internal/base/filelock"
	"decoysplice/internal/base/testenv"
)

// copyRecord returns a function that replaces the record's file with a copy of the present one.
func copyRecord(t *testing.T, record *recoveryRecord) (restore func()) {
	content, err := os.ReadFile(record.pathPrefix + recordSuffix)
	backup := filepath.Join(t.TempDir(), "backup")
	testenv.RequireNoError(t, errors.Join(err, os.WriteFile(backup, content, 0o600)))
	return func() { testenv.RequireNoError(t, os.Rename(backup, record.pathPrefix+recordSuffix)) }
}

func TestRecoveryRollsNoSlotBack(t *testing.T) {
	for name, c := range map[string]struct {
		change         func(*testing.T, *slotStore, *recoveryRecord)
		expectedStates []string
	}{
		"later state": {func(t *testing.T, _ *slotStore, record *recoveryRecord) {
			testenv.RequireNoError(t, record.WriteState([]byte("second")))
		}, []string{"second"}},
		"later archive": {func(t *testing.T, store *slotStore, record *recoveryRecord) {
			_, err := store.writeArchive(record.content.Header, false, func(archive io.Writer) error {
				_, err := io.WriteString(archive, "archived")
				return err
			})
			testenv.RequireNoError(t, err)
		}, []string{"archived"}},
		"earlier archive": {func(t *testing.T, store *slotStore, record *recoveryRecord) {
			_, err := store.writeArchive(record.content.Header, false, func(io.Writer) error { return nil })
			testenv.RequireNoError(t, err)
			testenv.RequireNoError(t, record.WriteState([]byte("second")))
		}, []string{"second"}},
		"full disk": {func(t *testing.T, _ *slotStore, record *recoveryRecord) {
			testenv.RequireNoError(t, os.Symlink("/dev/full", record.pathPrefix+partialSuffix))
			testenv.RequireNoError(t, record.WriteState([]byte("second")))
		}, nil},
		"crash during a connection": {func(t *testing.T, _ *slotStore, record *recoveryRecord) {
			record.slot.useCount.Add(1)
			testenv.RequireNoError(t, record.WriteState([]byte("second")))
		}, []string{"second"}},
		"copy during a connection": {func(t *testing.T, _ *slotStore, record *recoveryRecord) {
			record.slot.useCount.Add(1)
			testenv.RequireNoError(t, record.WriteState([]byte("second")))
			restore := copyRecord(t, record)
			testenv.RequireNoError(t, record.WriteState([]byte("third")))
			restore()
		}, nil},
		"copy after a connection": {func(t *testing.T, _ *slotStore, record *recoveryRecord) {
			record.slot.useCount.Add(1)
			record.slot.record.Store(record)
			testenv.RequireNoError(t, record.WriteState([]byte("second")))
			record.slot.endUse()
			copyRecord(t, record)()
		}, []string{"second"}},
		"earlier boot": {func(t *testing.T, _ *slotStore, record *recoveryRecord) {
			bootID, bootErr := readBootID()
			content, err := os.ReadFile(record.pathPrefix + recordSuffix)
			testenv.RequireNoError(t, bootErr)
			testenv.RequireNoError(t, err)
			testenv.RequireNoError(t, os.WriteFile(record.pathPrefix+recordSuffix, bytes.Replace(content, bytes.TrimSpace(bootID), []byte("other"), 1), 0o600))
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			crashed, successor, directory := new(Host), new(Host), t.TempDir()
			testenv.RequireNoError(t, crashed.openStore(directory))
			record := &recoveryRecord{pathPrefix: filepath.Join(directory, "slot"), slot: &suspendableSlot{generations: new(generationQueue)}}
			testenv.RequireNoError(t, record.WriteState([]byte("first")))
			c.change(t, crashed.store, record)
			filelock.Release(crashed.store.lock)

			testenv.RequireNoError(t, successor.openStore(directory))
			defer filelock.Release(successor.store.lock)
			var states []string
			for path := range successor.savedSlots {
				testenv.RequireNoError(t, readArchive(path, func(_ archiveHeader, archive *bufio.Reader) error {
					state, err := io.ReadAll(archive)
					states = append(states, string(state))
					return err
				}))
			}
			if remaining, _ := filepath.Glob(record.pathPrefix + "*"); !slices.Equal(states, c.expectedStates) || len(remaining) > 0 {
				t.Errorf("the recovered states are %q and %q remain, expected %q and no record", states, remaining, c.expectedStates)
			}
		})
	}
}
