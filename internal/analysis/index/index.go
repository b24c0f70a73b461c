// Package index makes the capture log searchable. The index is a SQLite file
// that holds only derived data: it reads the log as any analyst does, stores its
// cursor in the same transaction as its rows, and can be deleted and rebuilt.
// Several processes may use and update one index.
package index

import (
	"cmp"
	"context"
	"database/sql"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ncruces/go-sqlite3/driver"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"decoysplice/internal/analysis/geography"
	"decoysplice/internal/base/filelock"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/reader"
)

const (
	// version changes with the format, and with each fix of what is stored. The index is then rebuilt.
	version      = "v9"
	databaseName = "index-" + version + ".sqlite"
	// pragmas let a power loss undo the last transactions, together with their cursor.
	pragmas = "_pragma=busy_timeout(120000)&_pragma=page_size(8192)&_pragma=journal_mode(wal)&_pragma=synchronous(normal)"
	// cacheSizeKiB is that of a connection.
	cacheSizeKiB = 32 << 10
	// maxConnectionCount bounds concurrent queries and their caches.
	maxConnectionCount = maxStripeCount + 8
	// warningLag is the delay behind the log from which Freshness has a Warning.
	warningLag = 10 * time.Second
	// PollInterval is the pause between two reads of the end of the log.
	PollInterval = 250 * time.Millisecond
)

var errInUse = errors.New("in use by another process")

// Index is the index of one capture log. It is safe for concurrent use.
type Index struct {
	// Catalog has only this index.
	*Catalog
	// ReportProgress, if not nil, receives the number of records in each step of
	// an update. It is set before the first update.
	ReportProgress func(recordCount int)
	// Retention, unless zero, is that of the log. It is set before the first update.
	Retention time.Duration
	// ReturnTTL is that of the deployment, and separates visits.
	ReturnTTL time.Duration
	// ListGeographyPaths, unless nil, names MMDB files. They are read once, at the first use at which there are any.
	ListGeographyPaths func() []string

	log       *reader.Reader
	database  *sql.DB
	directory string
	// usageLock is shared by all users of the index, and excludes Remove.
	usageLock *os.File
	freshness atomic.Pointer[Freshness]
	// filesTime is as Freshness.Time, for UpdateFiles.
	filesTime atomic.Pointer[time.Time]
	// settledLosses holds the losses after which no takeover is pending.
	settledLosses atomic.Pointer[proxyLosses]

	readoptionChecks rate.Sometimes
	// reportDamage is nil unless x is an indexer.
	reportDamage func(error)
	// stripeSlots holds a token for each running stripe.
	stripeSlots   chan struct{}
	minStripeSize int
	// chunkSize is maxChunkSize outside of tests.
	chunkSize int

	geographyMutex sync.Mutex
	geography      *geography.Database

	hasherMutex sync.Mutex
	hasher      *hasher
}

// Freshness describes the latest updates by this process.
type Freshness struct {
	// Time is the start of the last update that read the whole log.
	Time time.Time `json:"time,omitzero"`
	// Failure is the error of the last update.
	Failure string `json:"failure,omitempty"`
	// Warning, unless empty, says how far results are behind the log.
	Warning string `json:"warning,omitempty"`
}

// Open opens the index of log in directory, and creates it if necessary.
func Open(directory string, log *reader.Reader) (*Index, error) {
	x := &Index{log: log, directory: directory, chunkSize: maxChunkSize, readoptionChecks: rate.Sometimes{Interval: readoptionCheckInterval}}
	x.Catalog, x.stripeSlots, x.minStripeSize = &Catalog{local: x}, make(chan struct{}, getStripeLimit()), minStripeSize
	x.freshness.Store(&Freshness{})
	x.filesTime.Store(&time.Time{})
	x.settledLosses.Store(&proxyLosses{})
	// SQLite does not wait for another process that is enabling WAL mode.
	lock, err := acquireLock(directory, "schema", unix.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := x.openFiles(); err != nil {
		return nil, fmt.Errorf("open the index in %s (`decoysplice sessions index --rebuild` replaces a damaged one): %w", directory, err)
	}
	return x, nil
}

func (x *Index) openFiles() (err error) {
	if x.database, err = openDatabase(filepath.Join(x.directory, databaseName)); err != nil {
		return err
	}
	if err = x.replaceOutdated(); err == nil {
		x.usageLock, err = acquireLock(x.directory, "usage", unix.LOCK_SH)
	}
	if err != nil {
		return errors.Join(err, x.database.Close())
	}
	return nil
}

func openDatabase(path string) (*sql.DB, error) {
	location := url.URL{Scheme: "file", OmitHost: true, Path: path, RawQuery: fmt.Sprintf("%s&_pragma=cache_size(-%d)", pragmas, cacheSizeKiB)}
	database, err := driver.Open(location.String(), registerFunctions)
	if err != nil {
		return nil, err
	}
	database.SetMaxOpenConns(maxConnectionCount)
	database.SetMaxIdleConns(maxConnectionCount)
	if _, err := database.Exec(schema); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return database, nil
}

//go:embed schema.sql
var schema string

// acquireLock applies the flock operation to a lock file. Closing the result releases it.
func acquireLock(directory, name string, operation int) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create the index directory: %w", err)
	}
	return filelock.Acquire(filepath.Join(directory, name+".lock"), operation)
}

// lockExclusively fails with errInUse if a process has the index open.
func lockExclusively(directory string) (*os.File, error) {
	lock, err := acquireLock(directory, "usage", unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("the index in %s is %w", directory, errInUse)
	}
	return lock, err
}

// Remove deletes the index in directory, unless a process has it open.
func Remove(directory string) error {
	lock, err := acquireLock(directory, "schema", unix.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	return removeDatabases(directory, append([]string{databaseName}, outdatedDatabaseNames...))
}

func removeDatabases(directory string, names []string) error {
	lock, err := lockExclusively(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	for _, name := range names {
		for _, suffix := range []string{"-wal", "-shm", ""} {
			if err := os.RemoveAll(filepath.Join(directory, name+suffix)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close releases the index. No other call may be in progress.
func (x *Index) Close() error {
	x.closeHasher()
	return errors.Join(x.database.Close(), x.usageLock.Close())
}

// GetFreshness returns the state of the updates by this process.
func (x *Index) GetFreshness() Freshness {
	freshness := *x.freshness.Load()
	freshness.Warning = cmp.Or(describeLag("Sessions", freshness.Time), describeLag("File hashes", *x.filesTime.Load()))
	return freshness
}

func describeLag(subject string, updateTime time.Time) string {
	if updateTime.IsZero() {
		return subject + " are incomplete: the index is still reading the log."
	}
	if lag := time.Since(updateTime); lag > warningLag {
		return fmt.Sprintf("%s are %s behind the log.", subject, lag.Truncate(time.Second))
	}
	return ""
}

// Follow keeps the index current until ctx ends. Uploads are hashed
// independently, so that they never delay sessions and commands.
func (x *Index) Follow(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { repeatUpdate(ctx, PollInterval, x.Update) })
	group.Go(func() { repeatUpdate(ctx, PollInterval, x.UpdateFiles) })
	group.Wait()
}

func repeatUpdate(ctx context.Context, interval time.Duration, update func(context.Context) error) {
	for isFailing := false; ctx.Err() == nil; sleep.For(ctx, interval) {
		err := update(ctx)
		if err != nil && !isFailing && ctx.Err() == nil {
			slog.Warn("the index update failed and will be retried", "error", err)
		}
		isFailing = err != nil
	}
}

func (x *Index) addProgress(recordCount int) {
	if x.ReportProgress != nil {
		x.ReportProgress(recordCount)
	}
}
