package audit

import (
	"time"
)

// A rename closes no file, so the recorder keeps the arguments of mv open, and later reads their paths.

type movedFile struct {
	writtenFile
	formerPath string
	startTime  time.Time
}

// preserveMovedFile takes the ownership of file. A scan finds those past openFileLimit.
func (r *Recorder) preserveMovedFile(file writtenFile) {
	moved := movedFile{writtenFile: file, formerPath: r.getPath(file.File), startTime: time.Now()}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.written == nil || len(r.moved) == openFileLimit {
		file.Close()
		return
	}
	r.moved = append(r.moved, moved)
}

// reportMovedFiles keeps a file for settleDelay while mv may not have renamed it yet.
func (r *Recorder) reportMovedFiles(moved []movedFile, isFinal bool) {
	var waiting []movedFile
	for _, file := range moved {
		switch path := r.getPath(file.File); {
		case path != file.formerPath:
			r.recordFile(file.writtenFile, path, isFinal)
		case !isFinal && time.Since(file.startTime) < settleDelay:
			waiting = append(waiting, file)
			continue
		}
		file.Close()
	}
	if len(waiting) > 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.moved = append(r.moved, waiting...)
		r.wakeWorker()
	}
}
