package visit

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"sync"

	"decoysplice/internal/protocol"
)

// syncedPartSize bounds the unsynced bytes of a blob, so that no sync exceeds the timeout of its writer.
const syncedPartSize = 16 << 20

// storedBlob is an owner's copy of a blob.
type storedBlob struct {
	size, syncedSize int64
	// isConfirmed is set once a writer may know of the copy.
	isConfirmed bool
	// hasAuthor is set while the call that has created the blob is open.
	hasAuthor bool
}

func newSyncedBlob(size int64) *storedBlob {
	return &storedBlob{size: size, syncedSize: size, isConfirmed: true}
}

// pipeEnd is an unbuffered protocol.Conn.
type pipeEnd struct {
	input, output chan protocol.Message
	closed        chan struct{}
	close         func()
}

func newPipe() (pipeEnd, pipeEnd) {
	forward, backward, closed := make(chan protocol.Message), make(chan protocol.Message), make(chan struct{})
	closePipe := sync.OnceFunc(func() { close(closed) })
	return pipeEnd{forward, backward, closed, closePipe}, pipeEnd{backward, forward, closed, closePipe}
}

func (p pipeEnd) Read() (protocol.Message, error) {
	select {
	case message := <-p.input:
		return message, nil
	case <-p.closed:
		return protocol.Message{}, io.EOF
	}
}

func (p pipeEnd) Write(messages ...protocol.Message) error {
	for _, message := range messages {
		select {
		case p.output <- message:
		case <-p.closed:
			return net.ErrClosed
		}
	}
	return nil
}

func (p pipeEnd) Close() error {
	p.close()
	return nil
}

// acceptCall serves one call until the result is closed.
func (d *Directory) acceptCall() protocol.Conn {
	caller, callee := newPipe()
	go func() {
		defer callee.Close()
		accepted, request := &call{conn: callee}, callRequest{}
		if accepted.receive(&request) != nil {
			return
		}
		d.SetEpoch(request.Epoch)
		var err error
		switch request.Operation {
		case operationWriteBlob:
			err = d.receiveBlob(accepted, request)
		case operationReadBlob:
			err = d.sendBlob(accepted, request)
		case operationDescribeBlob:
			err = accepted.send(d.describeBlob(blobName{key: request.Key, id: request.Blob.ID}))
		case operationListBallots:
			err = d.sendBallots(accepted)
		case operationWatch:
			err = d.sendNotices(accepted, request.Epoch, callee.closed)
		case operationDismiss:
			err = d.dismissMembers(accepted, request.Dismissal)
		case operationRepair:
			err = d.serveRepair(accepted, request.Epoch)
		case operationReturnRecords:
			err = d.receiveRecords(accepted)
		case operationConfirmCopies:
			err = accepted.send(d.confirmCopies(request.RoundID))
		}
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
			d.warnings.Do(func() { slog.Error("a call about a visit has failed", "operation", request.Operation, "error", err) })
		}
	}()
	return caller
}

// receiveBlob writes the caller's chunks from offset 0. Several callers may write one blob, since they have the same bytes.
func (d *Directory) receiveBlob(caller *call, request callRequest) error {
	name := blobName{key: request.Key, id: request.Blob.ID}
	isAuthor := request.Blob.Size == 0 // A repair knows the size.
	var stored *storedBlob
	d.updateEntry(name.key, func(e *entry) {
		d.adoptOrphanLocked(e, name.id)
		if stored = e.blobs[name.id]; stored == nil {
			stored = &storedBlob{}
			e.addBlob(name.id, stored)
		}
		stored.hasAuthor = stored.hasAuthor || isAuthor
	})
	// updateCopy reports false once the copy has been removed.
	updateCopy := func(change func(*entry)) (exists bool) {
		d.updateEntry(name.key, func(e *entry) {
			if exists = e.blobs[name.id] == stored; exists {
				change(e)
			}
		})
		return exists
	}
	defer d.updateEntry(name.key, func(e *entry) {
		stored.hasAuthor = stored.hasAuthor && !isAuthor
		if current := e.blobs[name.id]; current == nil || current == stored && !stored.isConfirmed {
			d.removeBlobLocked(e, name.id)
		}
	})
	file, err := d.disk.openFile(name, os.O_RDWR|os.O_CREATE)
	if d.reportFailure(err) != nil {
		return err
	}
	defer file.Close()
	var reply blobReply
	for {
		chunk, err := caller.readChunk()
		switch {
		case err != nil:
		case len(chunk) == 0:
			confirmCopy := func(*entry) {
				stored.syncedSize, stored.isConfirmed = max(stored.syncedSize, reply.Size), stored.isConfirmed || !reply.IsFull
			}
			if err = d.reportFailure(file.Sync()); err == nil && !updateCopy(confirmCopy) {
				reply.Size = 0
			}
			if err == nil {
				err = caller.send(reply)
			}
		case !reply.IsFull:
			end := reply.Size + int64(len(chunk))
			updateCopy(func(e *entry) {
				reply.IsFull = end > stored.size && !d.usage.canGrow(e, stored.size, end-stored.size) || request.IsArchive && end > d.usage.getArchiveLimit(e)
			})
			if reply.IsFull {
				continue
			}
			if _, err = file.WriteAt(chunk, reply.Size); d.reportFailure(err) == nil && !updateCopy(func(*entry) { stored.size = max(stored.size, end) }) {
				return nil
			}
			if err == nil && end/syncedPartSize > reply.Size/syncedPartSize {
				err = d.reportFailure(file.Sync())
			}
			reply.Size = end
		}
		if err != nil {
			return err
		}
	}
}

// sendBlob verifies what it sends, so that a damaged copy is repaired.
func (d *Directory) sendBlob(caller *call, request callRequest) error {
	name := blobName{key: request.Key, id: request.Blob.ID}
	var reply blobReply
	d.updateEntry(name.key, func(e *entry) {
		d.adoptOrphanLocked(e, name.id)
		if stored := e.blobs[name.id]; stored != nil {
			reply.Size = stored.size
		}
	})
	if err := caller.send(reply); err != nil || reply.Size < request.Blob.Size {
		return err
	}
	file, err := d.disk.openFile(name, os.O_RDONLY)
	if err == nil {
		defer file.Close()
		buffer := frameBuffer{sendChunk: caller.writeChunks}
		err = errors.Join(scanFrames(io.NewSectionReader(file, 0, request.Blob.Size), request.Blob.FirstFrame, request.Frames, buffer.addFrame), buffer.flush())
	}
	if errors.Is(err, errDamagedFrame) || errors.Is(err, fs.ErrNotExist) {
		d.updateEntry(name.key, func(e *entry) {
			if e.blobs[name.id] != nil {
				d.removeBlobLocked(e, name.id)
				d.requestRepairLocked()
			}
		})
	}
	return err
}

// updateEntry creates the entry of key if necessary.
func (d *Directory) updateEntry(key Key, change func(*entry)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	e := d.ensureEntryLocked(key)
	change(e)
	d.updateExpiryLocked(e)
}

func (e *entry) addBlob(id uint64, stored *storedBlob) {
	if e.blobs == nil {
		e.blobs = map[uint64]*storedBlob{}
	}
	e.blobs[id] = stored
}

func (d *Directory) removeBlobLocked(e *entry, id uint64) {
	delete(e.blobs, id)
	d.usage.updateEntry(e)
	d.removeFile(blobName{key: e.key, id: id})
}

// removeFile leaves the removal, which may take long, to a goroutine.
func (d *Directory) removeFile(name blobName) {
	disk := d.disk
	go func() { _ = disk.removeFile(name) }() // The next start finds a file that remains.
}
