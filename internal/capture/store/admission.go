package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"time"

	"decoysplice/internal/capture/record"
)

const (
	spaceInterval = 100 * time.Millisecond
	// The interactive lane stops at the reserve, a hundredth of the volume up
	// to maxReserveBytes, and the bulk lane at twice that.
	maxReserveBytes         = 256 << 20
	maxDefaultSlowdownBytes = 4 << 30
	// retirementFileName is an empty file whose presence marks a retiring node.
	retirementFileName = "retiring"
)

// Reasons for which a store refuses writes.
var (
	ErrFull     = errors.New("the disk is full")
	ErrRetiring = errors.New("the node is retiring")
)

// space is one measurement of the volume.
type space struct {
	freeBytes, totalBytes, reserveBytes int64
	pressure                            uint8
}

// CheckWritable returns why lane refuses writes, or nil.
func (s *Store) CheckWritable(lane record.Lane) error {
	if s.retiring.Load() {
		return ErrRetiring
	}
	current := s.space.Load()
	reserve := current.reserveBytes
	if lane == record.Bulk {
		reserve *= 2
	}
	if current.freeBytes < reserve {
		return fmt.Errorf("%w: %d bytes are free, and the %s lane reserves %d", ErrFull, current.freeBytes, lane, reserve)
	}
	if failure := s.appenders[lane].failure.Load(); failure != nil && time.Now().Before(failure.retryTime) {
		return failure.err
	}
	return nil
}

// GetPressure returns 0 while space is ample, rising to 255 when the bulk lane stops.
func (s *Store) GetPressure() uint8 { return s.space.Load().pressure }

// SetSlowdownFreeBytes replaces Options.SlowdownFreeBytes.
func (s *Store) SetSlowdownFreeBytes(byteCount int64) { s.slowdownFreeBytes.Store(byteCount) }

func (s *Store) measureSpace() error {
	free, total, err := s.options.Volume.GetSpace()
	if err != nil {
		return err
	}
	reserve := min(total/100, maxReserveBytes)
	slowdown := cmp.Or(s.slowdownFreeBytes.Load(), min(total/5, maxDefaultSlowdownBytes))
	fraction := float64(slowdown-free) / float64(max(slowdown-2*reserve, 1))
	s.space.Store(&space{freeBytes: free, totalBytes: total, reserveBytes: reserve, pressure: uint8(math.MaxUint8 * min(max(fraction, 0), 1))})
	return nil
}

func (s *Store) monitorSpace(ctx context.Context) {
	ticker := time.NewTicker(spaceInterval)
	defer ticker.Stop()
	var previous error
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		err := s.measureSpace()
		if err != nil && previous == nil {
			slog.Error("free space cannot be measured", "error", err)
		}
		previous = err
	}
}

// Retire makes the store refuse all writes, also after a restart. The
// inventory does not grow after it returns.
func (s *Store) Retire() error {
	if err := writeFile(s.options.Volume, retirementFileName, nil); err != nil {
		return err
	}
	s.mutex.Lock()
	s.retiring.Store(true)
	s.mutex.Unlock()
	return s.options.Volume.Sync(".")
}

func (s *Store) loadRetirement() error {
	_, err := fs.Stat(s.options.Volume, retirementFileName)
	s.retiring.Store(err == nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
