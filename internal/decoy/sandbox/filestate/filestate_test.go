package filestate

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/statedelta"
)

func openTree(t testing.TB, directory string) Tree {
	root, err := unix.Open(directory, unix.O_PATH|unix.O_CLOEXEC, 0)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { unix.Close(root) })
	return Tree{Mounts: []Mount{{Path: "/", Root: root, Changes: root}}, HasSingleID: true}
}

func describeFile(path string, content []byte) []statedelta.Operation {
	return []statedelta.Operation{{Kind: statedelta.SetAttributes, Path: path, Attributes: statedelta.Attributes{
		Mode: statedelta.TypeRegular | 0o600, ModTime: time.Unix(1_700_000_000, 0),
		Comparison: statedelta.CompareChecksum, Size: int64(len(content)), Checksum: statedelta.UpdateChecksum(0, content),
	}}}
}

func TestLargeFileIsReadOnceWhileItGrows(t *testing.T) {
	directory := t.TempDir()
	checker, content := NewChecker(openTree(t, directory)), bytes.Repeat([]byte("0123456789"), 30_000)
	checker.RecordBaseline()
	writeFile := func(data []byte) { testenv.RequireNoError(t, os.WriteFile(filepath.Join(directory, "f"), data, 0o600)) }
	writeFile(content[:100_000])
	checker.Expect(describeFile("/f", content))
	checker.Synchronize()
	// A second read of the prefix would find this byte.
	writeFile(append([]byte("x"), content[1:]...))
	if difference := checker.DescribeDifference(); difference != "" {
		t.Errorf("the file was read again: %s", difference)
	}
	writeFile(append([]byte("y"), content[1:]...))
	if difference := checker.DescribeDifference(); !strings.HasPrefix(difference, `"/f" has checksum`) {
		t.Errorf("after a write that no delta describes, the difference is %q", difference)
	}
}

func TestExpectedStateIsBounded(t *testing.T) {
	checker := NewChecker(openTree(t, t.TempDir()))
	for index := range 2 * expectationSizeLimit / statedelta.InlineSizeLimit {
		checker.Expect([]statedelta.Operation{{Kind: statedelta.Replace, Path: "/" + strings.Repeat("a", 1+index), Data: make([]byte, statedelta.InlineSizeLimit)}})
	}
	if difference, size := checker.DescribeDifference(), checker.expectation.GetSize(); !strings.Contains(difference, "exceeds") || size > expectationSizeLimit {
		t.Errorf("the difference is %.100q and the size %d", difference, size)
	}
}

// FuzzDeltaStaysInItsTree applies and expects arbitrary operations beside links that lead out of the tree.
func FuzzDeltaStaysInItsTree(f *testing.F) {
	const sizeLimit = 1 << 20
	for _, path := range []string{"/", "/file", "/new", "/fifo", "/link", "/parent", "/parent/secret", "/absolute/secret"} {
		for kind := statedelta.Create; kind <= statedelta.SetAttributes; kind++ {
			for _, paths := range [][2]string{{path, "/file"}, {"/file", path}} {
				encoded, err := statedelta.Append(nil, statedelta.Operation{
					Kind: kind, Path: paths[0], Source: paths[1], Length: 2, Data: []byte("xy"), Attributes: statedelta.Attributes{Mode: statedelta.TypeRegular | 0o755, ModTime: time.Unix(1, 0)},
				})
				testenv.RequireNoError(f, err)
				f.Add(encoded)
			}
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		operations, err := statedelta.Decode(encoded)
		if err != nil || statedelta.AttachPayload(operations, encoded) != nil {
			return
		}
		outside := t.TempDir()
		inside, secretPath, secret := filepath.Join(outside, "tree"), filepath.Join(outside, "secret"), "\xf5\xf6 outside"
		for _, err := range []error{
			os.Mkdir(inside, 0o700), os.WriteFile(secretPath, []byte(secret), 0o600), os.WriteFile(inside+"/file", []byte("inside"), 0o600), unix.Mkfifo(inside+"/fifo", 0o600),
			os.Symlink("../secret", inside+"/link"), os.Symlink("..", inside+"/parent"), os.Symlink(outside, inside+"/absolute"),
		} {
			testenv.RequireNoError(t, err)
		}
		describeOutside := func() (fingerprints [2]fingerprint) {
			for index, path := range []string{outside, secretPath} {
				var status unix.Stat_t
				testenv.RequireNoError(t, unix.Lstat(path, &status))
				fingerprints[index] = newFingerprint(&status)
			}
			return fingerprints
		}
		before, tree := describeOutside(), openTree(t, inside)
		checker := NewChecker(tree)
		checker.RecordBaseline()
		for _, operation := range operations {
			if operation.Offset+operation.Length <= sizeLimit { // only a sandbox has a quota
				operation.Mode |= 0o700 // the directory must stay removable without root
				_ = tree.ApplyOperation(operation)
			}
		}
		copied, _ := readRegularFile(tree, "/file")
		checker.Expect(operations)
		checker.Synchronize()
		checker.DescribeDifference()
		if describeOutside() != before || bytes.Contains(copied, []byte(secret[:2])) && !bytes.Contains(encoded, []byte(secret[:1])) {
			t.Errorf("the operations %+v have left the tree", operations)
		}
	})
}

func readRegularFile(tree Tree, path string) ([]byte, error) {
	file, _, err := tree.openFile(path, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, 64)
	size, err := file.Read(content)
	return content[:size], err
}
