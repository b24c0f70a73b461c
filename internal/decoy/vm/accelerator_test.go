package vm

import "testing"

func TestOldEmulatorRunsInOneThread(t *testing.T) {
	for version, expected := range map[string]string{
		"7.2.22 (Debian 1:7.2+dfsg-7+deb12u18+b3)": "single", "8.0.5": "single", "unknown": "single", "8.1.0": "multi", "10.0.2": "multi",
	} {
		if mode := selectThreadMode("QEMU emulator version " + version + "\n"); mode != expected {
			t.Errorf("version %s has the thread mode %q, expected %q", version, mode, expected)
		}
	}
}
