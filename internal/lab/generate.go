package lab

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v4"
	"golang.org/x/sys/unix"

	"decoysplice/internal/base/filelock"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/persona"
)

// The lab's own entries in its directory.
const (
	topologyFileName = "lab.json"
	lockFileName     = "lab.lock"
	socketFileName   = "lab.sock"
	rulesFileName    = "lab-rules.yaml"
	// PersonaFileName holds the persona. Start learns it unless the file exists.
	PersonaFileName = "lab-persona.yaml"
	// partialPersonaFileName holds the persona until all hosts are learned.
	partialPersonaFileName = "lab-persona.partial.yaml"
	// LogDirectoryName holds NAME.log for each node.
	LogDirectoryName = "logs"
)

// Generate writes the files of a lab, with relative paths so that the directory
// can be copied to other hosts. It keeps the capture log, certificates and host
// keys of an earlier lab in the directory. For several hosts it also computes the
// RSA keys, which each host would otherwise compute again.
func Generate(ctx context.Context, options Options) error {
	earlierCaptures := listEarlierCaptures(filepath.Join(options.Directory, config.FileName))
	options.CaptureCount = cmp.Or(options.CaptureCount, max(options.applyDefaults().CaptureCount, countCaptures(earlierCaptures)))
	options = options.applyDefaults()
	if err := options.validate(); err != nil {
		return err
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return err
	}
	configPath := filepath.Join(directory, config.FileName)
	if fileExists(configPath) && !IsGenerated(directory) {
		return fmt.Errorf("%s does not belong to a lab and would be overwritten: choose another directory", configPath)
	}
	for _, path := range []*string{&options.StandIn.InjectFile, &options.StandIn.JournalDirectory} {
		if *path, err = relocatePath(directory, *path); err != nil {
			return err
		}
	}
	options.Directory = directory
	plan, draft := planLab(options)
	source, err := yaml.Dump(draft, yaml.WithIndent(2))
	if err != nil {
		return err
	}
	deployment, err := config.Parse(configPath, source)
	if err == nil {
		err = checkLogIsKept(earlierCaptures, deployment, len(options.Hosts) > 1)
	}
	if err != nil {
		return err
	}

	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	lock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer filelock.Release(lock)
	if err := removeEarlierState(directory); err != nil {
		return err
	}
	if err := writeFiles(directory, plan, deployment, options.Rules); err != nil || len(options.Hosts) == 1 && !options.ComputesHostKeys {
		return err
	}
	return deployment.ComputeHostKeys(ctx)
}

// IsGenerated reports whether directory holds the files of a lab.
func IsGenerated(directory string) bool {
	return fileExists(filepath.Join(directory, topologyFileName))
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// relocatePath makes path relative if it is inside directory, and else absolute.
func relocatePath(directory, path string) (string, error) {
	if path == "" {
		return "", nil
	}
	path, err := filepath.Abs(path)
	if relative, _ := filepath.Rel(directory, path); filepath.IsLocal(relative) {
		return relative, nil
	}
	return path, err
}

// removeEarlierState removes what would override the new configuration.
func removeEarlierState(directory string) error {
	if !IsGenerated(directory) {
		return nil
	}
	patterns := []string{PersonaFileName, "data/controller-*", "data/*/" + control.CacheFileName}
	for _, pattern := range patterns {
		paths, err := fs.Glob(os.DirFS(directory), pattern)
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, path)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func writeFiles(directory string, plan topology, deployment *config.Deployment, rulesFile []byte) error {
	if rulesFile == nil {
		rulesFile = rules.DefaultFile
	}
	encodedPlan, err := json.MarshalIndent(plan, "", "  ")
	if err := errors.Join(err,
		os.WriteFile(filepath.Join(directory, topologyFileName), encodedPlan, 0o644),
		os.WriteFile(deployment.Path, deployment.Source, 0o644),
		os.WriteFile(deployment.Rules, rulesFile, 0o644),
	); err != nil {
		return err
	}
	_, rulesErr := control.ReadSettings(deployment)
	_, certificateErr := pki.IssueMissing(deployment.PKIDirectory, deployment.ListCertificateRoles())
	_, identityErr := persona.OpenIdentities(deployment.IdentityDirectory)
	return errors.Join(rulesErr, certificateErr, identityErr)
}

func loadTopology(directory string) (plan topology, err error) {
	path := filepath.Join(directory, topologyFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return plan, fmt.Errorf("%s is not the directory of a lab: %w", directory, err)
	}
	if err := json.Unmarshal(content, &plan); err != nil {
		return plan, fmt.Errorf("%s: %w", path, err)
	}
	if plan.Version != topologyVersion {
		return plan, fmt.Errorf("%s: version is %d, expected %d", path, plan.Version, topologyVersion)
	}
	return plan, nil
}

// lockDirectory takes the lock that a supervisor holds for its whole life.
func lockDirectory(directory string) (*os.File, error) {
	lock, err := filelock.Acquire(filepath.Join(directory, lockFileName), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("a lab is already running in %[1]s: stop it with `decoysplice lab down --dir %[1]s`", directory)
	}
	return lock, err
}
