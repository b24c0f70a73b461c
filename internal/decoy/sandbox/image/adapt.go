package image

import (
	"archive/tar"
	"bytes"
	"embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/decoy/sandbox/hardware"
)

// adaptationVersion must change with the code of this file, so that layers are remade.
const adaptationVersion = 2

// additions replace or extend the files of an image.
//
//go:embed additions
var additions embed.FS

// omittedPath matches the files that each sandbox creates itself (package layout),
// and the databases, which come from templates.
var omittedPath = regexp.MustCompile(`^((dev|proc|run|sys|var/lib/(mysql|postgresql))/|(tmp|var/tmp|root|lost\+found)(/|$)|` +
	`(home|etc/(hostname|hosts|machine-id|mailname|(passwd|group|g?shadow)-)|var/log/wtmp)$)`)

// requiredPaths distinguish a Debian system with a merged /usr from other archives.
var requiredPaths = []string{"etc/passwd-", "etc/bash.bashrc", "usr/bin/bash", "usr/share/base-files/dot.bashrc", "dev", "proc", "run", "sys", "var/log"}

// movedPaths keeps the originals that additions call, or that package layout copies.
var movedPaths = map[string]string{
	"usr/bin/systemctl": "usr/lib/systemd/systemd-unit-files",
	"etc/passwd":        "etc/passwd-", "etc/group": "etc/group-", "etc/shadow": "etc/shadow-", "etc/gshadow": "etc/gshadow-",
}

// edits change the files whose path matches a pattern.
var edits = []struct {
	pattern *regexp.Regexp
	apply   func(content []byte) []byte
}{
	// No mount can cover each process's own mount table, so its readers get that of
	// the synthetic process 1.
	{regexp.MustCompile(`^usr/(bin/(df|findmnt|lsblk)|lib/[^/]+/libmount\.so\.[\d.]+)$`), func(content []byte) []byte {
		return bytes.ReplaceAll(content, []byte("/proc/self/mountinfo\x00"), []byte("/proc/1/mountinfo\x00\x00\x00\x00"))
	}},
	// That file seeds $RANDOM as the emulator does.
	{regexp.MustCompile(`^etc/bash\.bashrc$`), func(content []byte) []byte {
		return bytes.Replace(content, []byte("\n\n"), []byte("\n\n[ -r /run/systemd/session ] && . /run/systemd/session\n\n"), 1)
	}},
}

func readAdditions() map[string][]byte {
	files := map[string][]byte{}
	_ = fs.WalkDir(additions, "additions", func(name string, entry fs.DirEntry, _ error) error { // embedded files are readable
		if !entry.IsDir() {
			files[strings.TrimSuffix(strings.TrimPrefix(name, "additions/"), ".sh")], _ = additions.ReadFile(name)
		}
		return nil
	})
	// The guest binds one of these directories on /sys/devices/system.
	for _, cpuCount := range hardware.CPUCounts {
		machine := hardware.Machine{CPUCount: cpuCount}
		for name, content := range machine.ListSystemFiles() {
			files[path.Join("sys", machine.GetSystemDirectory(), name)] = []byte(content)
		}
	}
	return files
}

func describeAdaptation() string {
	return fmt.Sprintf("%d %s %s", adaptationVersion, omittedPath, readAdditions())
}

// adaptArchive copies an image's tar archive, with the changes that a sandbox needs.
func adaptArchive(input io.Reader, output io.Writer) error {
	reader, writer := tar.NewReader(input), tar.NewWriter(output)
	addedFiles, modTimes := readAdditions(), map[string]time.Time{}
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return err
		}
		isOmitted := omittedPath.MatchString(path.Clean("/" + header.Name)[1:])
		header.Name = resolveName(header.Name)
		isSpecial := header.FileInfo().Mode()&(fs.ModeDevice|fs.ModeNamedPipe) != 0
		if header.Name == "" || isSpecial || isOmitted || addedFiles[header.Name] != nil {
			continue
		}
		modTimes[header.Name] = header.ModTime
		if err := copyEntry(writer, header, reader); err != nil {
			return fmt.Errorf("copy %s: %w", header.Name, err)
		}
	}
	for _, name := range requiredPaths {
		if _, exists := modTimes[name]; !exists {
			return fmt.Errorf("/%s is missing", strings.TrimSuffix(name, "-"))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(addedFiles)) {
		content := addedFiles[name]
		header := &tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o644, Size: int64(len(content)), ModTime: modTimes["etc/passwd-"]}
		if bytes.HasPrefix(content, []byte("#!")) {
			header.Mode = 0o755
		}
		if err := copyEntry(writer, header, bytes.NewReader(content)); err != nil {
			return fmt.Errorf("add %s: %w", name, err)
		}
	}
	lostAndFound := &tar.Header{Typeflag: tar.TypeDir, Name: "lost+found", Mode: 0o700, ModTime: modTimes["etc/passwd-"]}
	if err := copyEntry(writer, lostAndFound, strings.NewReader("")); err != nil {
		return err
	}
	return writer.Close()
}

// resolveName returns the path of an entry in the layer, without a leading slash.
func resolveName(name string) string {
	name = path.Clean("/" + name)[1:]
	if moved, isMoved := movedPaths[name]; isMoved {
		return moved
	}
	return name
}

func copyEntry(writer *tar.Writer, header *tar.Header, content io.Reader) error {
	header.Format, header.AccessTime, header.ChangeTime = tar.FormatPAX, header.ModTime, header.ModTime
	if header.Typeflag == tar.TypeLink {
		header.Linkname = resolveName(header.Linkname)
	}
	for _, edit := range edits {
		if header.Typeflag != tar.TypeReg || !edit.pattern.MatchString(header.Name) {
			continue
		}
		original, err := io.ReadAll(content)
		if err != nil {
			return err
		}
		edited := edit.apply(original)
		header.Size, content = int64(len(edited)), bytes.NewReader(edited)
	}
	if err := writer.WriteHeader(header); err != nil {
		return err
	}
	_, err := io.Copy(writer, content)
	return err
}
