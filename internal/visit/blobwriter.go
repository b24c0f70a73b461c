package visit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// copyCount is the number of machines that store a blob.
const copyCount = 2

// minRestartTime is less than an owner takes to stop, start on another disk and be repaired.
const minRestartTime = 100 * time.Millisecond

// holderError is the failure of one owner of a blob.
type holderError struct {
	ownerName string
	cause     error
}

func (e *holderError) Error() string { return fmt.Sprintf("owner %s: %v", e.ownerName, e.cause) }

func (e *holderError) Unwrap() error { return e.cause }

// blobWriter streams one blob to its holders. It is unusable after an error.
type blobWriter struct {
	// blob includes the frames that are not flushed.
	blob        Blob
	holderNames []string
	calls       []*call
	buffer      frameBuffer
}

// openBlobWriter starts the frames of blob anew. Its errors are holderErrors, as are those of the result.
func (c *Client) openBlobWriter(ctx context.Context, holderNames []string, timeout time.Duration, request callRequest) (*blobWriter, error) {
	request.Operation = operationWriteBlob
	w := &blobWriter{holderNames: holderNames, calls: make([]*call, len(holderNames))}
	w.blob = Blob{ID: request.Blob.ID, FirstFrame: request.Blob.FirstFrame, LastFrame: request.Blob.FirstFrame - 1}
	w.buffer.sendChunk = func(chunk []byte) error {
		return w.runOnHolders(func(index int) error { return w.calls[index].writeChunks(chunk) })
	}
	err := w.runOnHolders(func(index int) (err error) {
		w.calls[index], err = c.startCall(ctx, holderNames[index], timeout, request)
		return err
	})
	if err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

func (w *blobWriter) runOnHolders(run func(index int) error) error {
	var holders errgroup.Group
	for index, name := range w.holderNames {
		holders.Go(func() error {
			if err := run(index); err != nil {
				return &holderError{ownerName: name, cause: err}
			}
			return nil
		})
	}
	return holders.Wait()
}

func (w *blobWriter) addFrame(added Entry) error {
	w.blob.LastFrame, w.blob.Size = added.Version, w.blob.Size+int64(added.getFrameSize())
	return w.buffer.addFrame(added)
}

// flush returns once all holders have had the synced frames at one time. A repair
// that follows the loss of one therefore finds them on the other.
func (w *blobWriter) flush() error {
	if err := w.buffer.flush(); err != nil {
		return err
	}
	startTime := time.Now()
	if err := w.syncHolders(); err != nil || len(w.calls) == 1 || time.Since(startTime) < minRestartTime {
		return err
	}
	return w.syncHolders()
}

func (w *blobWriter) syncHolders() error {
	return w.runOnHolders(func(index int) error {
		var reply blobReply
		err := w.calls[index].writeChunks(nil)
		if err == nil {
			err = w.calls[index].receive(&reply)
		}
		switch {
		case err != nil:
			return err
		case reply.IsFull:
			return ErrFull
		case reply.Size < w.blob.Size:
			return fmt.Errorf("the copy has %d bytes, expected %d", reply.Size, w.blob.Size)
		}
		return nil
	})
}

// close accepts a nil w.
func (w *blobWriter) close() {
	if w == nil {
		return
	}
	for _, holder := range w.calls {
		if holder != nil {
			holder.close()
		}
	}
}

// selectHolders returns the first of preferredNames that are on copyCount machines. If all
// of ownerNames share a machine, each counts as one.
func (c *Client) selectHolders(preferredNames, ownerNames []string) (holderNames []string) {
	machines := map[string]string{}
	for _, name := range ownerNames {
		machines[name] = c.GetMachine(name)
	}
	hasSeveralMachines := slices.ContainsFunc(ownerNames, func(name string) bool { return machines[name] != machines[ownerNames[0]] })
	for _, name := range preferredNames {
		sharesMachine := func(holderName string) bool { return machines[holderName] == machines[name] }
		if len(holderNames) < copyCount && (!hasSeveralMachines || !slices.ContainsFunc(holderNames, sharesMachine)) {
			holderNames = append(holderNames, name)
		}
	}
	return holderNames
}

// rankHoldersLocked returns the owners in groups, with those first that answer, have not failed and have space.
func (m *Member) rankHoldersLocked(groups []ownerGroup) (names []string) {
	m.needsAllOwners = true
	m.joinOwnersLocked()
	for _, group := range slices.Backward(groups) {
		for _, owner := range group.candidates {
			if !slices.Contains(names, owner.name) {
				names = append(names, owner.name)
			}
		}
	}
	getPenalty := func(name string) (penalty int) {
		index, found := m.findOwnerLocked(candidate{name: name})
		if !found || !m.owners[index].isAvailable() {
			return 4*m.holderFailures[name] + 6
		}
		if owner := m.owners[index]; owner.view != nil && owner.view.RemainingBytes == 0 {
			penalty = 2
		} else if owner.isLate {
			penalty = 1
		}
		return 4*m.holderFailures[name] + penalty
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(getPenalty(a), getPenalty(b)) })
	return names
}

func (m *Member) selectBlobHolders() []string {
	m.mutex.Lock()
	ownerNames := m.rankHoldersLocked(m.groups[len(m.groups)-1:])
	m.mutex.Unlock()
	return m.client.selectHolders(ownerNames, ownerNames)
}

func (m *Member) createBlobOn(ctx context.Context, holderNames []string, firstFrame uint64, timeout time.Duration, isArchive bool) (*blobWriter, error) {
	if len(holderNames) == 0 {
		return nil, ErrNoQuorum
	}
	request := callRequest{Key: NewKey(m.binding), Blob: Blob{ID: rand.Uint64() | 1, FirstFrame: firstFrame}, IsArchive: isArchive}
	return m.client.openBlobWriter(ctx, holderNames, timeout, request)
}

// recordHolderFailure lowers the rank of the owner that err names, if any.
func (m *Member) recordHolderFailure(err error) {
	if failure, found := errors.AsType[*holderError](err); found {
		m.AvoidHolder(failure.ownerName)
	}
}

// AvoidHolder makes the member prefer other owners for blobs.
func (m *Member) AvoidHolder(ownerName string) {
	m.update(func() {
		if m.holderFailures == nil {
			m.holderFailures = map[string]int{}
		}
		m.holderFailures[ownerName]++
	})
}

// freeBlobs deletes those of candidates to which the committed state does not refer.
// No pending change may refer to them.
func (m *Member) freeBlobs(candidates ...Blob) {
	m.update(func() {
		used := m.committed.listBlobs()
		for _, blob := range candidates {
			if blob.ID == 0 || slices.ContainsFunc(used, func(other Blob) bool { return other.ID == blob.ID }) {
				continue
			}
			for _, owner := range m.owners {
				owner.freedBlobs = append(owner.freedBlobs, blob.ID)
			}
		}
	})
}
