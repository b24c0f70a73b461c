package programs

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

const (
	scpSuccess = "\x00"
	// scpDepthLimit bounds the nesting of received directories.
	scpDepthLimit = 64
)

// scpHeader matches the record that announces a file or a directory.
var scpHeader = regexp.MustCompile(`^([CD])([0-7]{4}) (\d{1,18}) ([^/\n]+)\n$`)

// scpPeer is the remote end of the original scp protocol.
type scpPeer struct {
	*invocation
	input *kernel.Reader
	depth int
}

func runScp(c *invocation) {
	peer := scpPeer{invocation: c, input: c.newStdinReader()}
	switch {
	case c.hasOption("t") && len(c.operands) == 1:
		if _, err := c.Stat(c.operands[0].Data + "/"); err != nil && c.hasOption("d") {
			peer.sendError("%s: %s", c.operands[0], vfs.DescribeError(err))
			return
		}
		peer.receiveEntries(c.operands[0])
	case !c.hasOption("f"):
		c.MarkUnsupported()
	case peer.readResponse():
		for path := range c.visitOperands {
			peer.sendEntry(path)
		}
	}
}

func (s scpPeer) sendError(format string, arguments ...any) {
	s.PrintFormat("\x01scp: %s\n", text.Format(format, arguments...))
	s.status = 1
}

// readResponse reports whether the client confirmed the last record.
func (s scpPeer) readResponse() bool {
	response := s.input.ReadSome(1).Data
	if response != scpSuccess {
		s.RequireSupport(response == "")
		s.status = 1
	}
	return response == scpSuccess
}

func (s scpPeer) receiveEntries(target text.Text) {
	var modTime time.Time
	s.Print(text.New(scpSuccess))
	for line := range s.input.Lines {
		if s.hasOption("v") {
			s.MarkUnsupported() // the real program logs each record
		}
		var seconds int64
		header := scpHeader.FindStringSubmatch(line.Data)
		switch count, _ := fmt.Sscanf(line.Data, "T%d", &seconds); {
		case count == 1:
			modTime = time.Unix(seconds, 0)
			s.Print(text.New(scpSuccess))
		case line.Data == "E\n":
			s.Print(text.New(scpSuccess))
			return
		case header == nil || header[4] == "." || header[4] == ".." || header[1] == "D" && (!s.hasOption("r") || s.depth == scpDepthLimit):
			s.MarkUnsupported()
			return
		case s.SpendBudget(kernel.StepCost):
			s.receiveEntry(target, header, modTime)
			modTime = time.Time{}
		}
	}
}

// receiveEntry takes the submatches of scpHeader.
func (s scpPeer) receiveEntry(path text.Text, header []string, modTime time.Time) {
	mode, _ := strconv.ParseUint(header[2], 8, 32) // scpHeader admits only numbers
	size, _ := strconv.Atoi(header[3])
	if _, err := s.Stat(path.Data + "/"); err == nil {
		path = text.Format("%s/%s", path, header[4])
	}
	var node *vfs.Node
	var err error
	if header[1] == "C" {
		node, err = s.receiveFile(path, uint32(mode), size)
	} else {
		node, err = s.receiveDirectory(path, uint32(mode))
	}
	if err != nil {
		s.sendError("%s: %s", path, vfs.DescribeError(err))
		return
	}
	s.RequireSupport(!s.hasOption("p") || s.FileSystem.SetMode(node, uint32(mode)) == nil)
	s.RequireSupport(modTime.IsZero() || s.FileSystem.SetTimes(node, modTime, modTime) == nil)
}

func (s scpPeer) receiveDirectory(path text.Text, mode uint32) (*vfs.Node, error) {
	node, err := s.Stat(path.Data)
	if err != nil {
		node, err = s.FileSystem.Create(s.Directory, path, vfs.TypeDirectory|mode&^vfs.Umask)
	} else if !node.IsDirectory() {
		err = syscall.ENOTDIR
	}
	if err == nil {
		s.RequireSupport(s.FileSystem.CheckAccess(node, vfs.Write|vfs.Execute) == nil)
		s.depth++
		s.receiveEntries(path)
	}
	return node, err
}

func (s scpPeer) receiveFile(path text.Text, mode uint32, size int) (*vfs.Node, error) {
	file, err := s.Open(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return nil, err
	}
	s.Print(text.New(scpSuccess))
	for size > 0 && s.input.Peek() != "" {
		chunk := s.input.ReadSome(size)
		size -= chunk.Len()
		s.RequireSupport(file.File.Write(chunk) == nil)
	}
	if size > 0 {
		s.sendError("Broken pipe")
	} else if s.readResponse() {
		s.Print(text.New(scpSuccess))
	}
	return file.Node, nil
}

func (s scpPeer) sendEntry(path text.Text) {
	s.RequireSupport(!s.hasOption("pv")) // access times are not recorded
	file, err := s.Open(path, os.O_RDONLY, 0)
	_, name := vfs.SplitPath(path)
	switch {
	case err != nil:
		s.sendError("%s: %s", path, vfs.DescribeError(err))
	case file.Node.IsDirectory() && s.hasOption("r"):
		if s.PrintFormat("D%04o 0 %s\n", file.Node.Mode&0o6777, name); s.readResponse() {
			s.visitChildren(path, file.Node, func(path text.Text, _ *vfs.Node) { s.sendEntry(path) })
			s.Print(text.New("E\n"))
			s.readResponse()
		}
	case !file.Node.HasType(vfs.TypeRegular):
		s.sendError("%s: not a regular file", path)
	default:
		if s.PrintFormat("C%04o %d %s\n", file.Node.Mode&0o6777, file.Node.Size, name); !s.readResponse() {
			return
		}
		content := &kernel.Reader{Process: s.Process, File: file}
		for size := int(file.Node.Size); size > 0 && s.IsAlive(); {
			chunk := content.ReadSome(size)
			s.RequireSupport(chunk.Data != "")
			size -= chunk.Len()
			s.Print(chunk)
		}
		s.Print(text.New(scpSuccess))
		s.readResponse()
	}
}
