package filestate

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/statedelta"
)

const (
	// expectationSizeLimit bounds the memory for expected paths and volatile contents.
	expectationSizeLimit = 64 << 20
	// reportedDifferenceLimit is the number of paths that a verdict describes.
	reportedDifferenceLimit = 5
)

// loginPaths are written by a login itself, or by sshd, and not by the attacker's inputs.
var loginPaths = []string{"/run/utmp", "/run/motd.dynamic", "/var/log/wtmp", "/var/log/lastlog"}

// databasePrefixes begin the paths that a database of the slot writes for another session.
var databasePrefixes = []string{"/var/lib/postgresql/", "/var/log/postgresql/", "/run/postgresql/", "/dev/shm/PostgreSQL.", "/var/lib/mysql/", "/run/mysqld/"}

func isDatabasePath(filePath string) bool {
	return slices.ContainsFunc(databasePrefixes, func(prefix string) bool { return strings.HasPrefix(filePath+"/", prefix) })
}

// fingerprint changes with each write to a file, since its modTime then becomes the current time.
type fingerprint struct {
	mode, uid, gid uint32
	size           int64
	modTime        unix.Timespec
}

func newFingerprint(status *unix.Stat_t) fingerprint {
	return fingerprint{status.Mode, status.Uid, status.Gid, status.Size, status.Mtim}
}

// acceptedFile is a file as it was at the baseline, or when it last matched its expected state.
type acceptedFile struct {
	fingerprint
	// scanNumber is that of the latest scan that has found the file.
	scanNumber int
}

// Checker compares the files of a follower with expected deltas. It reads each file once after
// its change, so that the final check has to read only their attributes.
type Checker struct {
	tree        Tree
	expectation statedelta.Expectation
	accepted    map[string]*acceptedFile
	hasBaseline bool
	scanCount   int
	// unmatched holds the expected paths that did not match at their latest comparison.
	unmatched map[string]bool
	// growing holds those of unmatched that are large, and so are read while they are written.
	growing map[string]bool
	// prefixes holds the checksums of the large files, by inode.
	prefixes map[[2]uint64]checksummedPrefix
	buffer   []byte
	// failure, once it is set, is the result of each check.
	failure string
}

// NewChecker returns a Checker that expects nothing.
func NewChecker(tree Tree) *Checker {
	return &Checker{
		tree: tree, accepted: map[string]*acceptedFile{}, unmatched: map[string]bool{}, growing: map[string]bool{},
		prefixes: map[[2]uint64]checksummedPrefix{},
	}
}

// RecordBaseline accepts all files as they are. From then on, a change that is not expected is a difference.
func (c *Checker) RecordBaseline() {
	c.hasBaseline = true
	c.tree.listChanges(c.acceptFile)
}

// AcceptPaths adds the current state of paths to the baseline.
func (c *Checker) AcceptPaths(paths ...string) {
	c.tree.listChanges(func(filePath string, status *unix.Stat_t) {
		if slices.Contains(paths, filePath) {
			c.acceptFile(filePath, status)
		}
	})
}

func (c *Checker) acceptFile(filePath string, status *unix.Stat_t) {
	c.accepted[filePath] = &acceptedFile{newFingerprint(status), c.scanCount}
}

// ConvertModTimes follows a change of all files' times by convert, which returns UTIME_OMIT for an unchanged one.
func (c *Checker) ConvertModTimes(convert func(unix.Timespec) unix.Timespec) {
	for _, accepted := range c.accepted {
		if converted := convert(accepted.modTime); converted.Nsec != unix.UTIME_OMIT {
			accepted.modTime = converted
		}
	}
}

// HasBaseline reports whether RecordBaseline has been called.
func (c *Checker) HasBaseline() bool { return c.hasBaseline }

// Expect takes the operations of a delta whose change the files have, or will have by the next check.
func (c *Checker) Expect(operations []statedelta.Operation) {
	for index, o := range operations {
		if c.failure != "" {
			return
		}
		if source, _ := c.expectation.FindFile(o.Source); o.Kind == statedelta.Rename && !isRegular(source.Mode) {
			c.renameAccepted(o.Source+"/", o.Path+"/")
		}
		if c.expectation.Add(operations[index : index+1]); c.expectation.GetSize() > expectationSizeLimit {
			c.expectation, c.failure = statedelta.Expectation{}, fmt.Sprintf("the expected state exceeds %d bytes", expectationSizeLimit)
		}
	}
}

func (c *Checker) renameAccepted(sourcePrefix, targetPrefix string) {
	moved := map[string]*acceptedFile{}
	for filePath, file := range c.accepted {
		if suffix, isMoved := strings.CutPrefix(filePath, sourcePrefix); isMoved {
			delete(c.accepted, filePath)
			if len(targetPrefix)+len(suffix) <= statedelta.PathSizeLimit {
				moved[targetPrefix+suffix] = file
			}
		}
	}
	maps.Copy(c.accepted, moved)
}

// Synchronize compares the files that the deltas since its last call have changed, and gives those
// that match their expected times and volatile contents. A later command thus reads what it read on the emulator.
func (c *Checker) Synchronize() {
	paths := c.expectation.TakeChangedPaths()
	maps.Copy(paths, c.growing)
	for filePath := range paths {
		c.compareExpected(filePath, restoreIfComplete)
	}
}

// compareExpected returns "" if filePath matches its expected state, or has none.
func (c *Checker) compareExpected(filePath string, policy restorePolicy) (difference string) {
	delete(c.unmatched, filePath)
	delete(c.growing, filePath)
	expected, isExpected := c.expectation.FindFile(filePath)
	if !isExpected {
		return ""
	}
	delete(c.accepted, filePath)
	if difference = c.restoreAndCompare(expected, policy); difference != "" {
		c.unmatched[filePath] = true
		if expected.Size > statedelta.InlineSizeLimit {
			c.growing[filePath] = true
		}
	}
	return difference
}

// DescribeDifference returns "" if the files match. It needs the earlier inputs to have finished.
func (c *Checker) DescribeDifference() string {
	if c.failure != "" {
		return c.failure
	}
	differences := map[string]string{}
	paths := c.expectation.TakeChangedPaths()
	maps.Copy(paths, c.unmatched)
	for filePath := range paths {
		differences[filePath] = c.compareExpected(filePath, restoreAlways)
	}
	c.scanCount++
	c.tree.listChanges(func(filePath string, status *unix.Stat_t) {
		if accepted := c.accepted[filePath]; accepted != nil {
			if accepted.scanNumber = c.scanCount; accepted.fingerprint == newFingerprint(status) {
				return
			}
			delete(c.prefixes, getInode(status))
		}
		if differences[filePath] == "" {
			differences[filePath] = c.describeChange(filePath, status)
		}
	})
	for filePath, accepted := range c.accepted {
		if accepted.scanNumber != c.scanCount {
			differences[filePath] = c.describeChange(filePath, nil)
		}
	}
	maps.DeleteFunc(differences, func(_, difference string) bool { return difference == "" })
	return joinDifferences(differences)
}

// describeChange is given a file that is not as it was accepted. status is nil if the file is gone.
func (c *Checker) describeChange(filePath string, status *unix.Stat_t) (difference string) {
	if _, isExpected := c.expectation.FindFile(filePath); isExpected {
		return c.compareExpected(filePath, restoreAlways)
	}
	accepted, action := c.accepted[filePath], "changed"
	switch {
	case !c.hasBaseline || slices.Contains(loginPaths, filePath) || isDatabasePath(filePath):
		return ""
	case status == nil && accepted.mode&unix.S_IFMT == unix.S_IFCHR: // a whiteout ends with its directory
		return ""
	case status == nil || status.Mode&unix.S_IFMT == unix.S_IFCHR && status.Rdev == 0:
		action = "removed"
	case accepted == nil && isDirectory(status.Mode) && c.isImageDirectory(filePath):
		return ""
	case accepted == nil:
		action = "written"
	case status.Mode == accepted.mode && status.Uid == accepted.uid && status.Gid == accepted.gid && !isRegular(status.Mode):
		return "" // a temporary file has changed the time of its directory
	}
	return fmt.Sprintf("%q was %s, but not on the emulator", filePath, action)
}

// isImageDirectory reports whether the overlay has merely copied the directory to its upper layer.
func (c *Checker) isImageDirectory(filePath string) bool {
	file, status, err := c.tree.openFile(filePath, unix.O_RDONLY)
	file.Close()
	return err == nil && status.Nlink == 1 // the mark of a merged directory
}

func joinDifferences(differences map[string]string) string {
	var parts []string
	for index, filePath := range slices.Sorted(maps.Keys(differences)) {
		if index == reportedDifferenceLimit {
			parts = append(parts, fmt.Sprintf("%d more paths differ", len(differences)-index))
			break
		}
		parts = append(parts, differences[filePath])
	}
	return strings.Join(parts, "; ")
}
