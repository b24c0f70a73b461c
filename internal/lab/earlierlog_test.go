package lab

import (
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
)

func TestGenerateKeepsEarlierCaptureNodes(t *testing.T) {
	const captureCount = 5
	directory := t.TempDir()
	generateLab := func(captureCount int) error {
		return Generate(t.Context(), Options{Directory: directory, CaptureCount: captureCount, CheapCounts: map[string]int{"modbus": 1}})
	}
	testenv.RequireNoError(t, generateLab(captureCount))
	testenv.RequireNoError(t, os.MkdirAll(filepath.Join(directory, "data", "capture-5"), 0o700))
	if generateLab(captureCount-1) == nil {
		t.Error("a lab without capture-5 was generated")
	}
	testenv.RequireNoError(t, generateLab(0))
	if count := len(listEarlierCaptures(filepath.Join(directory, config.FileName))); count != captureCount {
		t.Errorf("the lab has %d capture nodes, expected %d", count, captureCount)
	}
}
