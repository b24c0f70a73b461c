// Package release identifies the running build.
package release

import (
	"cmp"
	"runtime/debug"
	"strings"
)

// version is set by the Makefile, through the linker.
var version string

// GetVersion returns the linked version, or else the one that the go command
// derived from version control.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return strings.TrimPrefix(info.Main.Version, "v")
	}
	return cmp.Or(version, "unknown")
}
