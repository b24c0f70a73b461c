package bash

import (
	"os"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

const (
	truncateFlags = os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	appendFlags   = os.O_WRONLY | os.O_CREATE | os.O_APPEND
)

var (
	descriptorNumbers = []string{"0", "1", "2"}
	descriptorPaths   = []string{"/dev/stdin", "/dev/stdout", "/dev/stderr"}
	openFlags         = map[syntax.RedirOperator]int{
		syntax.RdrIn: os.O_RDONLY, syntax.RdrOut: truncateFlags, syntax.RdrClob: truncateFlags, syntax.RdrAll: truncateFlags,
		syntax.AppOut: appendFlags, syntax.AppAll: appendFlags,
	}
)

// runRedirected calls run with redirections in effect, unless one of them fails.
func (s *interpreter) runRedirected(redirections []*syntax.Redirect, run func()) {
	original := s.Files
	defer func() { s.Files = original }()
	for _, redirection := range redirections {
		if status := s.applyRedirection(redirection); status != 0 {
			s.status = status
			return
		}
	}
	run()
}

func (s *interpreter) applyRedirection(redirection *syntax.Redirect) (status int) {
	descriptor := kernel.Stdout
	if redirection.N != nil {
		descriptor = slices.Index(descriptorNumbers, redirection.N.Value)
	} else if redirection.Op.String()[0] == '<' {
		descriptor = kernel.Stdin
	}
	var targets []text.Text
	if redirection.Op == syntax.WordHdoc {
		targets = []text.Text{s.expandValue(redirection.Word)}
	} else {
		targets = s.expandWords([]*syntax.Word{redirection.Word})
	}
	if len(targets) != 1 {
		return s.fail(1, "%s: ambiguous redirect", s.getSourceText(redirection.Word))
	}
	target := targets[0]
	switch flags, opensFile := openFlags[redirection.Op]; {
	case descriptor < 0 || strings.HasPrefix(target.Data, "/dev/tcp/") || strings.HasPrefix(target.Data, "/dev/udp/"):
		s.MarkUnsupported()
	case (redirection.Op == syntax.DplOut || redirection.Op == syntax.DplIn) && slices.Contains(descriptorNumbers, target.Data):
		s.Files[descriptor] = s.Files[slices.Index(descriptorNumbers, target.Data)]
	case opensFile && slices.Contains(descriptorPaths, target.Data):
		s.Files[descriptor] = s.Files[slices.Index(descriptorPaths, target.Data)]
		_, isDiskFile := s.Files[descriptor].(kernel.DiskFile) // bash would open it again
		s.RequireSupport(!isDiskFile)
	case opensFile:
		s.EscalateIfTimeDependent(target)
		file, err := s.Open(target, flags, 0o666)
		if err != nil {
			return s.fail(1, "%s: %s", target, vfs.DescribeError(err))
		}
		s.RequireSupport(!file.Node.IsDirectory()) // each program words the read error differently
		if s.Files[descriptor] = file; redirection.Op == syntax.RdrAll || redirection.Op == syntax.AppAll {
			s.Files[kernel.Stderr] = file
		}
	case redirection.Op == syntax.WordHdoc:
		s.Files[descriptor] = newFixedInput(text.Format("%s\n", target))
	case redirection.Hdoc != nil:
		s.MarkUnsupported() // a here-document has quoting rules of its own
		s.Files[descriptor] = newFixedInput(s.expandValue(&syntax.Word{Parts: []syntax.WordPart{&syntax.DblQuoted{Parts: redirection.Hdoc.Parts}}}))
	default:
		s.MarkUnsupported()
		s.Files[descriptor] = newFixedInput(text.Text{})
	}
	return 0
}

func newFixedInput(content text.Text) kernel.File {
	input := &kernel.Queue{IsFinished: func() bool { return true }}
	input.Push(content)
	return input
}

func (s *interpreter) getSourceText(node syntax.Node) string {
	end := min(int(node.End().Offset()), len(s.source))
	return s.source[min(int(node.Pos().Offset()), end):end]
}
