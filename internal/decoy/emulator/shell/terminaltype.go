package shell

import (
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/profile"
)

// terminalClass is how much of readline's output for a terminal type the editor reproduces.
type terminalClass uint8

const (
	// classOther has capabilities that can change even a prompt or plain text.
	classOther terminalClass = iota
	// classDumb has no capabilities.
	classDumb
	// classVT100 wraps and moves left as xterm does, but can have other escape sequences.
	classVT100
	classXterm
)

// terminalClasses holds the types of the terminfo database that a test compares with a real readline.
var terminalClasses = map[terminalClass][]string{
	classDumb:  {"dumb", "unknown"},
	classXterm: {"xterm", "xterm-256color"},
	classVT100: {
		"vt100", "vt102", "vt220", "vt320", "linux", "xterm-color", "xterm-16color", "screen", "screen-256color", "screen.xterm-256color",
		"tmux", "tmux-256color", "rxvt", "rxvt-256color", "rxvt-unicode", "rxvt-unicode-256color", "putty", "putty-256color",
		"alacritty", "gnome", "konsole", "konsole-256color", "st-256color",
	},
}

// classifyTerminal takes the names in the machine's terminfo database as knownTypes.
func classifyTerminal(name string, knownTypes []string) terminalClass {
	if !slices.Contains(knownTypes, name) {
		return classDumb
	}
	for class, names := range terminalClasses {
		if slices.Contains(names, name) {
			return class
		}
	}
	return classOther
}

// selectMode makes the distinctions that Debian's .bashrc makes. A prompt with a color or a title is unsupported in any of them.
func (t *terminal) selectMode() string {
	switch name := t.channel.setup.Terminal.Term; {
	case name == "xterm-color" || strings.HasSuffix(name, "-256color"):
		return profile.ModeColor
	case strings.HasPrefix(name, "xterm") || strings.HasPrefix(name, "rxvt"):
		return profile.ModeXterm
	default:
		return profile.ModeDumb
	}
}
