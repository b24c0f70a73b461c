package bash

import (
	"os"
	"regexp"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
)

// literalAssignment cannot fail, so it needs no diagnostic with the file's name.
var literalAssignment = regexp.MustCompile(`^[A-Z_]+=([\w.]*|"[\w ()./:-]*")\n$`)

// readAssignments is the builtin source, for a file of assignments, such as /etc/os-release.
func (s *interpreter) readAssignments(arguments []text.Text) int {
	if len(arguments) != 1 || !strings.HasPrefix(arguments[0].Data, "/etc/") {
		s.MarkUnsupported()
		return 0
	}
	file, err := s.Open(arguments[0], os.O_RDONLY, 0)
	if err != nil {
		s.MarkUnsupported()
		return 1
	}
	defer func(source string) { s.source = source }(s.source)
	input := &kernel.Reader{Process: s.Process, File: file}
	for line := range input.Lines {
		if !literalAssignment.MatchString(line.Data) {
			s.MarkUnsupported()
			break
		}
		s.runSource(line.Data, false)
	}
	s.RequireSupport(input.Err == nil)
	return 0
}
