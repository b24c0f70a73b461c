package dissect

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// KindExit is the Part.Kind of a program that failed.
const KindExit = "exit"

// decoration matches colours, and the bracketed-paste switches around each prompt of bash.
var decoration = regexp.MustCompile(`\x1b\[(?:[\d;]*m|\?2004h|\?2004l\r?)`)

// sshDissector omits keystrokes, echo and the contents of files.
type sshDissector struct {
	plainDissector
	// environment is that of the last channel, which most clients repeat.
	environment []string
}

func (d *sshDissector) DescribeInput(input protocol.Message) []Part {
	switch {
	case input.Command != "":
	case input.Kind == shell.KindSubsystem:
		return newParts(KindInput, "%s", input.Data)
	case input.Kind == shell.KindSignal:
		return newParts(KindData, "signal %s", input.Data)
	case input.Kind == shell.KindSetup:
		var setup shell.Setup
		if json.Unmarshal(input.Data, &setup) != nil || slices.Equal(setup.Environment, d.environment) {
			return nil
		}
		d.environment = setup.Environment
		return newParts(KindData, "environment: %s", strings.Join(setup.Environment, " "))
	case input.Has(protocol.Opaque) || input.Kind == shell.KindResize || input.Kind == shell.KindSFTP:
		return nil
	}
	return d.plainDissector.DescribeInput(input)
}

func (*sshDissector) DescribeOutput(output protocol.Message) []Part {
	switch text := string(output.Data); output.Kind {
	case shell.KindExitStatus, shell.KindExitSignal:
		if text != "0" {
			return newParts(KindExit, "exit %s", text)
		}
	case shell.KindData, shell.KindStderr:
		if !output.Has(protocol.Opaque) {
			return []Part{{Kind: KindOutput, Text: decoration.ReplaceAllString(text, "")}}
		}
	}
	return nil
}
