package checker

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// Evidence is everything that was recorded about a run.
type Evidence struct {
	Workload *workload.Workload
	// Hosts has at least one element, and their manifests are equal.
	Hosts []*HostEvidence
	// ExternalFaults lists faults that decoybench did not inject.
	ExternalFaults []history.Fault
}

// HostEvidence is what was recorded on one host, by that host's clock.
type HostEvidence struct {
	history.Host
	Sessions []*history.Session
	Legs     []*history.Leg
	Streams  []*history.LogStream
}

// LoadEvidence reads the evidence directories of all hosts below root.
func LoadEvidence(root string) (*Evidence, error) {
	evidence := &Evidence{}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != history.HostFileName {
			return err
		}
		return evidence.loadHost(filepath.Dir(path))
	})
	if err == nil && len(evidence.Hosts) == 0 {
		err = fmt.Errorf("no %s found below %s", history.HostFileName, root)
	}
	return evidence, err
}

func (e *Evidence) loadHost(directory string) (err error) {
	host := &HostEvidence{}
	if err := history.ReadJSON(filepath.Join(directory, history.HostFileName), &host.Host); err != nil {
		return err
	}
	if host.Manifest.Version != history.Version {
		return fmt.Errorf("%s: version is %d, expected %d", directory, host.Manifest.Version, history.Version)
	}
	if len(e.Hosts) == 0 {
		if e.Workload, err = workload.Load(filepath.Join(directory, history.WorkloadFileName), host.Manifest.Overrides); err != nil {
			return err
		}
	} else if !reflect.DeepEqual(host.Manifest, e.Hosts[0].Manifest) {
		return fmt.Errorf("%s: the manifest differs from that of the other hosts, so this is another run", directory)
	}
	e.Hosts = append(e.Hosts, host)
	return errors.Join(
		readRecords(filepath.Join(directory, history.SessionsFileName), &host.Sessions),
		readRecords(filepath.Join(directory, history.LegsFileName), &host.Legs),
		readRecords(filepath.Join(directory, history.LogFileName), &host.Streams),
	)
}

func readRecords[T any](path string, records *[]*T) error {
	return history.ReadFile(path, func(record *T) { *records = append(*records, record) })
}
