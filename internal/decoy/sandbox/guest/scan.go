package guest

import (
	"bufio"
	"errors"
	"fmt"
	"hash/maphash"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// journal/slot-scan.md explains why a scan finds every write.

const (
	// passLimit is the number of passes of a scan that may find changes.
	passLimit = 4
	// maxReadBytes bounds what a scan for a record hashes. That takes about 150 ms.
	maxReadBytes = 512 << 20
)

// scanState is the guest's part in records and snapshots.
type scanState struct {
	// baseline is nil before the first scan.
	baseline *scanner
	// mappedFiles has, for each key, the requestCount at its latest mapping.
	mappedFiles  map[uint64]uint64
	requestCount uint64
	splicedFiles map[uint64]bool
	// watch is optional.
	watch *fileWatch
}

// node is a file as the reader of the changes has it.
type node struct {
	id, inode uint64
	fileType  uint32
	// isRecent is set if the file can change again without another changeTime.
	changeTime int64
	isRecent   bool
	// entryHash covers the attributes, except the access time.
	entryHash uint64
	// scanNumber is that of the latest scan that has completed the node, and snapshotNumber that of the latest whose snapshot has it.
	scanNumber, snapshotNumber uint64
	isReachable                bool
	// needsVisit is the result of mayHaveChanged in checkedPass.
	needsVisit  bool
	checkedPass uint64
	// mappingKey stands for a regular file in the lists of control.ScanOptions.
	mappingKey uint64
	// endedMapping is the latest value in mappedFiles at which the file had no writer.
	endedMapping uint64
	// size is that of a regular file. uploaderPID is not 0 while its scans rely on the offsets of that SFTP server.
	size        int64
	uploaderPID int
	// blocks lists those of a regular file that are not all zeros, in order.
	blocks []blockHash
	// names is the listing of a directory at changeTime. children lacks those that are not stored.
	names    []string
	children map[string]*node
}

type inodeKey struct{ device, inode uint64 }

// scanner compares the writable file systems with their state at its previous scan, while programs run.
type scanner struct {
	nodes   map[inodeKey]*node
	roots   []*node
	nextID  uint64
	seed    maphash.Seed
	pending pendingChanges
	// volatileTables has the nodes for which isVolatileTable holds.
	volatileTables map[*node]bool
	// hasRemovals is set if a node may be unreachable.
	hasRemovals            bool
	scanNumber, passNumber uint64
	scanPass
}

// scanPass is the state of the current scan.
type scanPass struct {
	control.ScanOptions
	mappedFiles  map[uint64]uint64
	splicedFiles map[uint64]bool
	watch        *fileWatch
	// uploadOffsets has those of control.TakeChanges.Uploads, by PID.
	uploadOffsets map[int]int64
	needsInstant  bool
	// snapshot is nil unless the scan writes one. keepsChanges is false if no earlier record or snapshot needs pending.
	snapshot     *bufio.Writer
	snapshotErr  error
	keepsChanges bool
	// leaseErr is set if a file was left out, because a program holds a write lease on it.
	leaseErr  error
	readBytes int64
	// needsPass is set by a change that asks for another pass, and needsTick by a change time that may be repeated.
	needsPass, needsTick bool
	// tickTime is the lowest change time that a file can get during the pass.
	tickTime int64
	// tree is the root that is being scanned.
	tree    uint64
	encoded []byte
}

type scanRoot struct {
	id     uint64
	parent int
	name   string
}

func (s *scanState) dropBaseline() {
	if s.baseline != nil {
		s.baseline.pending.dropChanges(nil)
	}
	s.baseline = nil
}

func (g *guest) beginScan(options control.ScanOptions) *scanner {
	state := &g.scans
	if state.mappedFiles == nil {
		state.mappedFiles, state.splicedFiles = map[uint64]uint64{}, map[uint64]bool{}
	}
	state.requestCount++
	for _, key := range options.MappedFiles {
		state.mappedFiles[key] = state.requestCount
	}
	for _, key := range options.SplicedFiles {
		state.splicedFiles[key] = true
	}
	if state.baseline == nil || options.DropsBaseline {
		state.dropBaseline()
		state.baseline = &scanner{nodes: map[inodeKey]*node{}, volatileTables: map[*node]bool{}, nextID: control.RunNode + 1, seed: maphash.MakeSeed()}
	}
	state.baseline.scanPass = scanPass{ScanOptions: options, mappedFiles: state.mappedFiles, splicedFiles: state.splicedFiles, watch: state.watch, keepsChanges: true}
	return state.baseline
}

func (g *guest) listScanRoots() []scanRoot {
	return []scanRoot{{control.UpperNode, g.root.upper, "."}, {control.DeviceNode, unix.AT_FDCWD, "/dev"}, {control.RunNode, unix.AT_FDCWD, "/run"}}
}

// takeChanges answers control.TakeChanges.
func (g *guest) takeChanges(request *control.TakeChanges) (reply control.Reply, err error) {
	s := g.beginScan(request.ScanOptions)
	s.needsInstant, s.uploadOffsets = request.NeedsInstant, g.findUploadOffsets(request.Uploads)
	if reply.ScanState, err = s.scanTrees(g.listScanRoots()); err != nil {
		g.scans.dropBaseline()
		return reply, err
	}
	if s.needsWatch() {
		reply.ScanState |= control.NeedsWatch
	}
	if s.pending.isMapped {
		reply.PendingSize = len(s.pending.data)
	} else {
		reply.Text = string(s.pending.data)
		s.pending.dropChanges(nil)
	}
	return reply, nil
}

// writeSnapshot answers control.Snapshot.
func (g *guest) writeSnapshot(request *control.Snapshot, pipe int) (reply control.Reply, _ error) {
	s := g.beginScan(request.ScanOptions)
	file, err := duplicateFile(pipe)
	if err != nil {
		return reply, err
	}
	defer file.Close()
	output := bufio.NewWriterSize(file, archiveBufferSize)
	s.snapshot, s.keepsChanges, s.needsInstant = output, !request.DropsBaseline, true
	defer func() { s.snapshot = nil }()
	if reply.ScanState, err = s.scanTrees(g.listScanRoots()); err != nil {
		return reply, err
	}
	return reply, output.Flush()
}

// scanTrees repeats its pass until one finds each directory as the previous one did, since a rename can hide a file from a pass.
func (s *scanner) scanTrees(roots []scanRoot) (scanState int, err error) {
	defer func() { err = errors.Join(err, os.Chdir("/")) }()
	s.scanNumber++
	for passCount := 0; passCount < passLimit; {
		s.needsPass, s.needsTick, s.roots, s.tickTime = false, false, s.roots[:0], s.readTickTime()
		if s.passNumber++; s.watch != nil {
			s.watch.readEvents()
		}
		for _, root := range roots {
			if err := s.scanRoot(root); err != nil {
				return 0, err
			}
		}
		switch {
		case s.leaseErr != nil:
			return 0, s.leaseErr
		case s.needsPass:
			passCount++
		case s.needsTick:
			time.Sleep(time.Millisecond)
		default:
			if s.forgetUnreachableNodes(); s.watch != nil {
				s.watch.writers, s.watch.isIncomplete = nil, false
			}
			if len(s.volatileTables) > 0 {
				scanState = control.HasVolatileTable
			}
			return scanState, s.getScanError()
		}
	}
	return control.IsUnstable, nil
}

// getScanError ends a scan between two nodes. Only the scan for a record depends on pending.
func (s *scanner) getScanError() error {
	if s.snapshot != nil {
		return s.snapshotErr
	}
	if s.readBytes > maxReadBytes {
		s.pending.dropChanges(fmt.Errorf("%sthe changed files have more than %d bytes", control.OverBudgetPrefix, maxReadBytes))
	}
	return s.pending.err
}

// isNewInSnapshot reports whether a snapshot needs all of owner, instead of its differences.
func (s *scanner) isNewInSnapshot(owner *node) bool {
	return s.snapshot != nil && owner != nil && owner.snapshotNumber != s.scanNumber
}

// emitChange takes a part of the present state of owner, which may be nil. isDifferent is set if the baseline lacked it.
func (s *scanner) emitChange(change control.FileChange, isDifferent bool, owner *node) {
	if !isDifferent && !s.isNewInSnapshot(owner) {
		return
	}
	s.encoded = control.AppendFileChange(s.encoded[:0], change)
	if s.snapshot != nil {
		_, s.snapshotErr = s.snapshot.Write(s.encoded) // An error is repeated.
	}
	if !isDifferent {
		return
	}
	s.needsPass = s.needsPass || s.needsInstant
	if s.keepsChanges {
		s.pending.addChange(s.encoded, s.MaxPendingBytes)
	}
}

// forgetUnreachableNodes follows a pass without changes of directories.
func (s *scanner) forgetUnreachableNodes() {
	if !s.hasRemovals {
		return
	}
	s.hasRemovals = false
	for unvisited := append([]*node(nil), s.roots...); len(unvisited) > 0; unvisited = unvisited[1:] {
		if next := unvisited[0]; !next.isReachable {
			next.isReachable = true
			for _, child := range next.children {
				unvisited = append(unvisited, child)
			}
		}
	}
	for key, known := range s.nodes {
		if !known.isReachable {
			delete(s.nodes, key)
			delete(s.volatileTables, known)
			s.emitChange(control.FileChange{Kind: control.ForgetNode, Node: known.id}, true, nil)
		}
		known.isReachable = false
	}
}
