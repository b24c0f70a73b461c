package export

import (
	"bytes"
	"compress/gzip"
	"errors"
	"os"
	"testing"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
)

func compressText(t *testing.T, text string) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte(text))
	testenv.RequireNoError(t, errors.Join(err, writer.Close()))
	return compressed.Bytes()
}

func TestRotatedCopyShowsWhichLinesSurvivedAPowerLoss(t *testing.T) {
	const path = "events.json"
	// All decompress to "1\n2\n3".
	const (
		zstandardCopy = "\x28\xb5\x2f\xfd\x04\x58\x29\x00\x00\x31\x0a\x32\x0a\x33\x70\xbe\x10\x2d"
		xzCopy        = "\xfd\x37\x7a\x58\x5a\x00\x00\x04\xe6\xd6\xb4\x46\x02\x00\x21\x01\x16\x00\x00\x00\x74\x2f\xe5\xa3\x01\x00\x04\x31\x0a\x32\x0a\x33\x00\x00\x00\x00\x7b\xaf\x8c\xe7\x01\x14\x9d\xce\x00\x01\x1d\x05\xb8\x2d\x80\xaf\x1f\xb6\xf3\x7d\x01\x00\x00\x00\x00\x04\x59\x5a"
		bzip2Copy     = "\x42\x5a\x68\x39\x31\x41\x59\x26\x53\x59\xe2\x40\x0b\x14\x00\x00\x01\x48\x00\x00\x10\x38\x00\x20\x00\x21\x9a\x68\x33\x4d\x0c\xb3\x8b\xb9\x22\x9c\x28\x48\x71\x20\x05\x8a\x00"
	)
	for name, c := range map[string]struct {
		files          map[string][]byte
		isOffsetStored bool
		expected       string
	}{
		"compressed":     {files: map[string][]byte{path + ".1.gz": compressText(t, "1\n2\n3\n")}},
		"copied":         {files: map[string][]byte{path + ".1": []byte("1\n2\n3\n")}},
		"extension last": {files: map[string][]byte{"events.1.json.gz": compressText(t, "1\n2\n3\n")}},
		"similar export": {files: map[string][]byte{"events-ssh.json.1": []byte("1\n2\n3\n")}, expected: "2\n3\n"},
		"lost line":      {files: map[string][]byte{path + ".1.gz": compressText(t, "1\n2\n3")}, isOffsetStored: true, expected: "3\n"},
		"zstandard":      {files: map[string][]byte{path + ".1.zst": []byte(zstandardCopy)}, isOffsetStored: true, expected: "3\n"},
		"pzstd":          {files: map[string][]byte{path + ".1.zst": []byte("\x50\x2a\x4d\x18\x04\x00\x00\x00\x12\x00\x00\x00" + zstandardCopy)}, expected: "3\n"},
		"bzip2":          {files: map[string][]byte{path + ".1.bz2": []byte(bzip2Copy)}, expected: "3\n"},
		"xz":             {files: map[string][]byte{path + ".1.xz": []byte(xzCopy)}, expected: "3\n"},
		"other events":   {files: map[string][]byte{path + ".1.gz": compressText(t, "1\n22\n")}, expected: "2\n3\n"},
		"another export": {files: map[string][]byte{path + "2": []byte("1\n2\n3\n"), path + "2" + CheckpointSuffix: nil}, expected: "2\n3\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			file, err := OpenEventFile(path)
			testenv.RequireNoError(t, err)
			testenv.RequireNoError(t, errors.Join(file.AppendPage([]byte("1\n"), index.Position{}), file.writeLines([]byte("2\n3\n"), index.Position{}), file.Close()))
			if !c.isOffsetStored {
				pending, err := os.ReadFile(file.getPendingPath())
				testenv.RequireNoError(t, err)
				clear(pending[:offsetSize])
				testenv.RequireNoError(t, os.WriteFile(file.getPendingPath(), pending, 0o600))
			}
			for name, content := range c.files {
				testenv.RequireNoError(t, os.WriteFile(name, content, 0o600))
			}
			testenv.RequireNoError(t, os.Remove(path))
			file, err = OpenEventFile(path)
			testenv.RequireNoError(t, err)
			if actual, err := os.ReadFile(path); errors.Join(err, file.Close()) != nil || string(actual) != c.expected {
				t.Errorf("the new file has %q, expected %q; error %v", actual, c.expected, err)
			}
		})
	}
}

// The truncated file still includes the start of this page, unlike that of a later one.
func TestFirstPageIsNotRepeatedAfterACopyAndATruncation(t *testing.T) {
	const path = "events.json"
	for copied, expected := range map[string]string{"1\n2\n": "", "1\n": "2\n", "": "1\n2\n"} {
		t.Chdir(t.TempDir())
		file, err := OpenEventFile(path)
		testenv.RequireNoError(t, err)
		testenv.RequireNoError(t, errors.Join(file.writeLines([]byte("1\n2\n"), index.Position{}), file.Close(), os.WriteFile(path+".1", []byte(copied), 0o600), os.Truncate(path, 0)))
		file, err = OpenEventFile(path)
		testenv.RequireNoError(t, err)
		if actual, err := os.ReadFile(path); errors.Join(err, file.Close()) != nil || string(actual) != expected {
			t.Errorf("after a copy of %q the file has %q, expected %q; error %v", copied, actual, expected, err)
		}
	}
}

func TestPowerLossOmitsNoLineOfAFileThatIsGone(t *testing.T) {
	const path, expected = "events.json", "1\n2\n"
	t.Chdir(t.TempDir())
	file, err := OpenEventFile(path)
	testenv.RequireNoError(t, err)
	// The offset has reached the disk, and the lines have not.
	testenv.RequireNoError(t, errors.Join(file.writeLines([]byte(expected), index.Position{}), file.Close(), os.Truncate(path, 0), os.Rename(path, t.TempDir()+"/moved")))
	pending, err := os.ReadFile(file.getPendingPath())
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	testenv.RequireNoError(t, errors.Join(err, bootErr))
	bootID = bytes.TrimSpace(bootID)
	testenv.RequireNoError(t, os.WriteFile(file.getPendingPath(), bytes.Replace(pending, bootID, bytes.Repeat([]byte("0"), len(bootID)), 1), 0o600))
	file, err = OpenEventFile(path)
	testenv.RequireNoError(t, err)
	if actual, err := os.ReadFile(path); errors.Join(err, file.Close()) != nil || string(actual) != expected {
		t.Errorf("the new file has %q, expected %q; error %v", actual, expected, err)
	}
}
