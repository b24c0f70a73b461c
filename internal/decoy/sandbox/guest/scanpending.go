package guest

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// maxReplyChangeSize fits into a reply.
const maxReplyChangeSize = 64 << 10

// pendingChanges holds the changes that the machine has not taken.
type pendingChanges struct {
	data []byte
	// isMapped is set if data is a mapping of its own. In the heap, large changes would cause a collection
	// for each 4 MiB, and would count toward the memory of the visit's programs after they are taken.
	isMapped bool
	// err makes the changes void.
	err error
}

func (p *pendingChanges) addChange(encoded []byte, maxSize int) {
	size := len(p.data) + len(encoded)
	if size > maxSize {
		p.dropChanges(fmt.Errorf("%sthe changes have more than %d bytes", control.OverBudgetPrefix, maxSize))
	}
	if p.err != nil {
		return
	}
	if size > maxReplyChangeSize && (!p.isMapped || size > cap(p.data)) {
		mapping, err := unix.Mmap(-1, 0, maxSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
		if err != nil {
			p.dropChanges(os.NewSyscallError("mmap", err))
			return
		}
		mapping = mapping[:copy(mapping, p.data)]
		p.dropChanges(nil)
		p.data, p.isMapped = mapping, true
	}
	p.data = append(p.data, encoded...)
}

// dropChanges keeps an earlier error. cause is nil if the changes have been taken.
func (p *pendingChanges) dropChanges(cause error) {
	if p.isMapped {
		_ = unix.Munmap(p.data[:cap(p.data)]) // It is the whole mapping.
	}
	if p.data, p.isMapped = nil, false; p.err == nil {
		p.err = cause
	}
}

// writeChanges answers control.WriteChanges.
func (p *pendingChanges) writeChanges(pipe int) error {
	defer p.dropChanges(nil)
	output, err := duplicateFile(pipe)
	if err != nil {
		return err
	}
	_, err = output.Write(p.data)
	return errors.Join(err, output.Close())
}
