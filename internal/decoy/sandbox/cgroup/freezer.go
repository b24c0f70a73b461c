package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Freezer stops processes of a Group without a signal, also if they have a tracer. It moves them to a frozen
// cgroup of version 2, in which SIGKILL still ends them after a crash of this process.
type Freezer struct {
	group *Group
	// Both directories are empty before the first FreezeProcess.
	frozenDirectory, originalDirectory string
}

// NewFreezer does no I/O. The caller must call Thaw.
func (g *Group) NewFreezer() *Freezer { return &Freezer{group: g} }

// FreezeProcess waits until deadline for all threads of the process of threadID to stop.
func (f *Freezer) FreezeProcess(threadID int, deadline time.Time) error {
	const pollInterval = 200 * time.Microsecond
	if f.frozenDirectory == "" {
		if err := f.createFrozenGroup(); err != nil {
			return err
		}
	}
	if err := writeValue(f.frozenDirectory, "cgroup.procs", threadID); err != nil {
		return err
	}
	for ; !strings.Contains(readValue(f.frozenDirectory, "cgroup.events"), "frozen 1"); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			return fmt.Errorf("the freezer has not stopped the process of thread %d", threadID)
		}
	}
	return nil
}

func (f *Freezer) createFrozenGroup() error {
	isVersion2 := func(p parent) bool { return p.version == 2 }
	index := slices.IndexFunc(getParents(), isVersion2)
	if index < 0 {
		return errors.New("no cgroup of version 2 is delegated to this process")
	}
	parentDirectory := getParents()[index].directory
	frozenDirectory := filepath.Join(parentDirectory, formatName(ownerID, createdCount.Add(1)))
	if err := os.Mkdir(frozenDirectory, 0o755); err != nil {
		return err
	}
	if f.frozenDirectory, f.originalDirectory = frozenDirectory, parentDirectory; slices.ContainsFunc(f.group.parents, isVersion2) {
		f.originalDirectory = filepath.Join(parentDirectory, f.group.name)
	}
	return writeValue(frozenDirectory, "cgroup.freeze", 1)
}

// Thaw returns the processes to their Group, with any children that they were creating when they were frozen.
func (f *Freezer) Thaw() (err error) {
	if f.frozenDirectory == "" {
		return nil
	}
	for pid := range strings.FieldsSeq(readValue(f.frozenDirectory, "cgroup.procs")) {
		if moveErr := writeValue(f.originalDirectory, "cgroup.procs", pid); !errors.Is(moveErr, unix.ESRCH) {
			err = errors.Join(err, moveErr)
		}
	}
	return errors.Join(err, os.Remove(f.frozenDirectory))
}
