// Package boltfile accesses a bbolt file that may be damaged. bbolt reports a damaged
// page with a panic, and a truncated file with a fault, and can then keep its locks.
package boltfile

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strings"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"
)

// CatchCorruption returns a panic or fault of access as an error for which IsDamage is true.
func CatchCorruption(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", bolterrors.ErrInvalid, cause)
		}
	}()
	return access()
}

// IsDamage reports whether err results from the content of the file.
func IsDamage(err error) bool {
	// bbolt checks the version of a meta page, of which only one has ever existed, before its checksum.
	return errors.Is(err, bolterrors.ErrInvalid) || errors.Is(err, bolterrors.ErrChecksum) || errors.Is(err, bolterrors.ErrVersionMismatch) ||
		errors.Is(err, bolterrors.ErrIncompatibleValue)
}

// Open fails without leaving the file at path locked.
func Open(path string, options bbolt.Options) (database *bbolt.DB, err error) {
	var file *os.File
	options.OpenFile = func(name string, flag int, mode os.FileMode) (_ *os.File, err error) {
		file, err = os.OpenFile(name, flag, mode)
		return file, err
	}
	err = CatchCorruption(func() (err error) {
		database, err = bbolt.Open(path, 0o600, &options)
		return err
	})
	if err != nil && strings.HasPrefix(err.Error(), "file size too small") { // bbolt has no value for that error.
		err = fmt.Errorf("%w: %w", bolterrors.ErrInvalid, err)
	}
	if IsDamage(err) && file != nil { // After a panic, the mapping that bbolt leaves would keep its lock.
		_, _ = unix.Flock(int(file.Fd()), unix.LOCK_UN), file.Close() // Both fail if bbolt has closed it.
	}
	return database, err
}

// Update replaces database.Update, whose rollback reads the file, and keeps the write
// lock if that panics too.
func Update(database *bbolt.DB, update func(*bbolt.Tx) error) error {
	return CatchCorruption(func() error {
		transaction, err := database.Begin(true)
		if err != nil {
			return err
		}
		defer func() { _ = transaction.Rollback() }() // It fails after Commit has returned.
		if err := update(transaction); err != nil {
			return err
		}
		return transaction.Commit()
	})
}
