package pool

import (
	"errors"
	"io"
	"net"
	"time"

	"decoysplice/internal/link"
)

// failureMemory is how long a session avoids a decoy on which its lease has failed.
// The preference for a local decoy would otherwise return it to one that hangs.
const failureMemory = time.Minute

func isFailure(err error) bool {
	return !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) && !errors.Is(err, link.ErrSuspended)
}

func (p *Pool) recordFailure(sessionID, decoyName string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failures[sessionID] = append(p.failures[sessionID], decoyName)
	time.AfterFunc(failureMemory, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.failures[sessionID] = p.failures[sessionID][1:]
		if len(p.failures[sessionID]) == 0 {
			delete(p.failures, sessionID)
		}
	})
}
