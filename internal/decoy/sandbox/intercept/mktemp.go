package intercept

import (
	"bytes"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol/shell"
)

// replaceTempName passes the random part of the path at address to fill. mktemp
// prints the same buffer that it passes to the kernel.
func (p *process) replaceTempName(address int64, fill func(name []byte)) {
	template := shell.DefaultTempTemplate
	for _, argument := range p.getArguments()[1:] {
		if strings.HasPrefix(argument, "--s") { // --suffix moves the random part
			return
		}
		if strings.Contains(argument, "XXX") {
			template = argument
		}
	}
	template = path.Base(template)
	start, end := shell.LocateTempName(template)
	created, _, _ := bytes.Cut(p.readMemory(address, unix.PathMax), []byte{0})
	offset := len(created) - len(template)
	if offset < 0 || !bytes.HasPrefix(created[offset:], []byte(template[:start])) || !bytes.HasSuffix(created, []byte(template[end:])) {
		return
	}
	name := created[offset+start : offset+end]
	fill(name)
	p.writeMemory(address+int64(offset+start), name)
}
