package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/view"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/lab"
	"decoysplice/internal/protocol/adapters"
)

// indexedLog is a capture log with its index.
type indexedLog struct {
	*index.Catalog
	// local is nil if indexers answer.
	local    *index.Index
	flags    *logFlags
	log      *reader.Reader
	progress *progress
	// personaPaths is keyed by name.
	personaPaths map[string]string
	// incomplete is reported after the command has printed what it found.
	incomplete error
}

// indexFlags selects a capture log and its index.
type indexFlags struct {
	*logFlags
	indexDirectory string
	mmdbPaths      []string
	rebuild        bool
}

// setIndexAction adds the flags that select a log and its index to command,
// and makes it call run with both open.
func setIndexAction(command *cobra.Command, run func(ctx context.Context, log *indexedLog, arguments []string) error) *indexFlags {
	flags := &indexFlags{logFlags: addLogFlags(command)}
	command.Flags().StringVar(&flags.indexDirectory, "index", "", "`directory` of an index of all cells (default: the indexers, or else in the lab or the user's cache)")
	command.Flags().StringArrayVar(&flags.mmdbPaths, "mmdb", nil, "MMDB `file` with ASNs or countries (repeatable; default: *.mmdb beside the deployment file)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		log, err := flags.openIndexedLog()
		if err != nil {
			return err
		}
		log.progress = newProgress(command.ErrOrStderr())
		log.setProgressHandler(func(recordCount int) { log.progress.addCount(recordCount, "records read") })
		defer log.progress.clearLine()
		err = run(command.Context(), log, arguments)
		if errors.Is(err, reader.ErrIncomplete) {
			log.incomplete = nil
		}
		return errors.Join(err, log.incomplete, cmp.Or(log.log.CheckLoss(), log.CheckLoss()), log.Close())
	}
	return flags
}

func (f *indexFlags) openIndexedLog() (*indexedLog, error) {
	log, deployment, err := f.openLog()
	if err != nil {
		return nil, err
	}
	if len(deployment.Indexers) > 0 && !log.IsOffline() && f.indexDirectory == "" {
		return f.connectToIndexers(log, deployment)
	}
	directory, err := f.getIndexDirectory(deployment)
	if err == nil && f.rebuild {
		err = index.Remove(directory)
	}
	if err != nil {
		return nil, err
	}
	opened, err := index.Open(directory, log)
	if err != nil {
		return nil, err
	}
	configureIndex(opened, deployment, f.mmdbPaths)
	return &indexedLog{Catalog: opened.Catalog, local: opened, flags: f.logFlags, log: log, personaPaths: deployment.Personas}, nil
}

func (f *indexFlags) connectToIndexers(log *reader.Reader, deployment *config.Deployment) (*indexedLog, error) {
	switch {
	case len(f.mmdbPaths) > 0:
		return nil, errors.New("--mmdb needs --index: indexers use the MMDB files beside their deployment files")
	case f.rebuild:
		return nil, errors.New("--rebuild needs --index: to rebuild an indexer, stop it and delete the index in its directory")
	}
	credentials, err := loadUserCredentials(deployment)
	if err != nil {
		return nil, err
	}
	catalog := index.NewCatalog(credentials.ClientConfig(pki.RoleIndexer), deployment.Indexers)
	configureCatalog(catalog, deployment)
	return &indexedLog{Catalog: catalog, flags: f.logFlags, log: log, personaPaths: deployment.Personas}, nil
}

func configureCatalog(catalog *index.Catalog, deployment *config.Deployment) {
	catalog.Protocols, catalog.Personas = slices.Sorted(maps.Keys(adapters.New(deployment.Protocols))), slices.Sorted(maps.Keys(deployment.Personas))
}

func configureIndex(opened *index.Index, deployment *config.Deployment, mmdbPaths []string) {
	configureCatalog(opened.Catalog, deployment)
	opened.Retention, opened.ReturnTTL = deployment.Storage.Retention, deployment.ReturnTTL
	opened.ListGeographyPaths = func() []string {
		if len(mmdbPaths) > 0 {
			return mmdbPaths
		}
		return listMMDBPaths(deployment)
	}
}

func (l *indexedLog) setProgressHandler(handle func(recordCount int)) {
	if l.local != nil {
		l.local.ReportProgress = handle
	}
}

func listMMDBPaths(deployment *config.Deployment) (paths []string) {
	directory := filepath.Dir(deployment.Path)
	names, _ := fs.Glob(os.DirFS(directory), "*.mmdb") // The pattern is valid.
	for _, name := range names {
		paths = append(paths, filepath.Join(directory, name))
	}
	return paths
}

func (f *indexFlags) getIndexDirectory(deployment *config.Deployment) (string, error) {
	if f.indexDirectory != "" {
		return f.indexDirectory, nil
	}
	if directory := filepath.Dir(deployment.Path); lab.IsGenerated(directory) {
		return filepath.Join(directory, "data", "index"), nil
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", fmt.Errorf("pass --index, because there is no cache directory: %w", err)
	}
	return filepath.Join(cache, "decoysplice", fmt.Sprintf("index-%.8x", sha256.Sum256([]byte(deployment.Path)))), nil
}

// catchUp updates the index, and hashes new uploads if withFiles is true.
func (l *indexedLog) catchUp(ctx context.Context, withFiles bool) error {
	defer l.progress.clearLine()
	err := l.deferIncomplete(l.Update(ctx))
	if err == nil && withFiles {
		err = l.deferIncomplete(l.AwaitFiles(ctx))
	}
	return err
}

func (l *indexedLog) deferIncomplete(err error) error {
	if errors.Is(err, reader.ErrIncomplete) {
		l.incomplete = err
		return nil
	}
	return err
}

// resolveSession returns the current summary of the session whose ID starts with prefix.
func (l *indexedLog) resolveSession(ctx context.Context, prefix string) (index.Summary, error) {
	if err := l.catchUp(ctx, false); err != nil {
		return index.Summary{}, err
	}
	return l.findSession(ctx, prefix)
}

func (l *indexedLog) findSession(ctx context.Context, prefix string) (index.Summary, error) {
	summary, err := l.FindSession(ctx, prefix)
	return summary, l.deferIncomplete(err)
}

func (l *indexedLog) openSession(summary index.Summary) view.Session {
	return view.Session{
		Log: l.log, ID: summary.ID, Protocol: summary.Protocol, DecoyProtocol: summary.DecoyProtocol, LastSequence: summary.LastSequence,
		IsHidden: summary.IsHidden, CorrectName: summary.CorrectName,
	}
}
