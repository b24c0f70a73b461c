package shell

import "regexp"

// shellCommand matches a command that reads shell commands from stdin: commands that read
// no input, a shell with its wrappers and options, and redirections of its output.
var shellCommand = regexp.MustCompile(`^\s*(((cd|export|mkdir|set|ulimit|umask|unset)\s|\w+=)[^;&|(\x60]*(&&|;)\s*)*` +
	`((exec|sudo|\w+=[^\s;&|(\x60]*|(/\w+)*/?(env|busybox))\s+)*((/\w+)*/)?(ba|da|a|z|k)?sh(\s+(-[eilux]+|--login|--noprofile|--norc))*` +
	`(\s+-[eilux]*s(\s.*)?)?(\s*[12&]?>[>&]?\s*[\w/.-]+)*\s*$`)

// IsShellCommand reports whether the stdin of command holds shell commands.
func IsShellCommand(command string) bool { return shellCommand.MatchString(command) }
