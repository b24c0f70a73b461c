package runner

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/reduce"
	"decoysplice/internal/decoy/standin/journal"
)

// selectionFileName lists the capture ids of the connections that a host selected.
const selectionFileName = "selection.gob.zst"

// ReduceHost writes the evidence of the host on which RunHost used directory.
// selectionRoot is optional. It holds the selection files of an earlier reduction
// on all hosts, without which a capture stream whose connect record is on another
// host is always kept.
func ReduceHost(ctx context.Context, directory, selectionRoot string) error {
	var observed observations
	if err := history.ReadJSON(filepath.Join(directory, observationsFileName), &observed); err != nil {
		return fmt.Errorf("no run has started in %s: %w", directory, err)
	}
	if observed.GeneratorIndex != nil && !observed.IsFinished {
		return fmt.Errorf("the attackers in %s did not finish, so their histories are incomplete", directory)
	}
	w, err := loadWorkload(directory, observed.Manifest.Settings)
	if err != nil {
		return err
	}
	isNeeded, err := loadSelections(selectionRoot)
	if err != nil {
		return err
	}
	output := filepath.Join(directory, EvidenceDirectoryName, fmt.Sprint("host-", observed.HostIndex))
	source, err := os.ReadFile(filepath.Join(directory, history.WorkloadFileName))
	if err := errors.Join(err, os.MkdirAll(output, 0o755), os.WriteFile(filepath.Join(output, history.WorkloadFileName), source, 0o644)); err != nil {
		return err
	}

	host := &observed.Host
	host.FailureCounts, host.DecoyCommandCounts = map[string]int{}, map[string]int{}
	reducer := reduce.NewReducer(&host.Manifest, w)
	var group errgroup.Group
	group.Go(func() error {
		return reduceFiles(filepath.Join(directory, historyDirectoryName), "*", filepath.Join(output, history.SessionsFileName), host, reducer.ReduceSessions)
	})
	group.Go(func() error {
		return reduceFiles(filepath.Join(directory, journalDirectoryName), journal.FilePattern, filepath.Join(output, history.LegsFileName), host, reducer.ReduceJournal)
	})
	group.Go(func() error { return reduceDisks(ctx, reducer, observed.Disks, isNeeded, output) })
	if err := group.Wait(); err != nil {
		return err
	}
	return history.WriteJSON(filepath.Join(output, history.HostFileName), host)
}

// reduceFiles applies reduceFile to the files of directory that match pattern.
func reduceFiles[T any](directory, pattern, outputPath string, host *history.Host, reduceFile func(string, *history.Host, *history.Writer[T]) error) error {
	output, err := history.NewWriter[T](outputPath)
	if err != nil {
		return err
	}
	names, err := fs.Glob(os.DirFS(directory), pattern)
	for _, name := range names {
		err = errors.Join(err, reduceFile(filepath.Join(directory, name), host, output))
	}
	return errors.Join(err, output.Close())
}

func reduceDisks(ctx context.Context, reducer *reduce.Reducer, disks map[string]reduce.CaptureDisk, isNeeded func([16]byte) bool, outputDirectory string) error {
	streams, err := history.NewWriter[history.LogStream](filepath.Join(outputDirectory, history.LogFileName))
	if err != nil {
		return err
	}
	selection, err := history.NewWriter[[16]byte](filepath.Join(outputDirectory, selectionFileName))
	if err != nil {
		return errors.Join(err, streams.Close())
	}
	var group errgroup.Group
	for _, disk := range disks {
		group.Go(func() error {
			return reducer.ReduceCapture(ctx, disk, isNeeded, func(stream *history.LogStream) {
				streams.Append(stream)
				if stream.Connect != nil {
					selection.Append(&stream.SessionID)
				}
			})
		})
	}
	return errors.Join(group.Wait(), streams.Close(), selection.Close())
}

// loadSelections returns a test for membership in the selection files below root.
func loadSelections(root string) (func(sessionID [16]byte) bool, error) {
	if root == "" {
		return func([16]byte) bool { return true }, nil
	}
	selected := map[[16]byte]bool{}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != selectionFileName {
			return err
		}
		return history.ReadFile(path, func(sessionID *[16]byte) { selected[*sessionID] = true })
	})
	if err == nil && len(selected) == 0 {
		err = fmt.Errorf("no %s with sessions found below %s", selectionFileName, root)
	}
	return func(sessionID [16]byte) bool { return selected[sessionID] }, err
}
