package decoyhost

import (
	"errors"
	"os"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/link"
	"decoysplice/internal/visit"
)

func TestOnlyADamagedSuspendedSlotIsReportedAsGone(t *testing.T) {
	for name, c := range map[string]struct {
		damage func(path string, content []byte) error
		isGone bool
	}{
		"truncated": {func(path string, content []byte) error { return os.WriteFile(path, content[:len(content)-1], 0o600) }, true},
		"altered": {func(path string, content []byte) error {
			content[len(content)-1] ^= 1
			return os.WriteFile(path, content, 0o600)
		}, true},
		"removed": {func(path string, _ []byte) error { return os.Remove(path) }, true},
		// Each read of this file at offset 0 fails with EIO.
		"failing disk": {func(path string, _ []byte) error {
			return errors.Join(os.Remove(path), os.Symlink("/proc/self/mem", path))
		}, false},
	} {
		for _, transfer := range []link.Transfer{"", link.TransferSnapshot} {
			handler := newStoringHandler(t)
			slot, request := addDeviceSlot(t, handler)
			testenv.RequireNoError(t, slot.suspend(false))
			path := slot.archivePath
			content, err := os.ReadFile(path)
			testenv.RequireNoError(t, err)
			testenv.RequireNoError(t, c.damage(path, content))
			request.Transfer = transfer
			if _, err := handler.Open(t.Context(), request); err == nil || errors.Is(err, visit.ErrSlotGone) != c.isGone {
				t.Errorf("%s, transfer %q: the error is %v, expected ErrSlotGone to be %t", name, transfer, err, c.isGone)
			}
			if !c.isGone {
				testenv.RequireNoError(t, errors.Join(os.Remove(path), os.WriteFile(path, content, 0o600)))
				conn, err := slot.Open(t.Context(), request.Binding)
				testenv.RequireNoError(t, err)
				conn.Close()
			}
		}
	}
}
