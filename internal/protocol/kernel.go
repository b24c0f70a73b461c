package protocol

import (
	"strings"

	"decoysplice/internal/persona"
)

// Kernel holds the strings by which a persona's kernel identifies itself.
type Kernel struct {
	// Release and Version are the output of uname -r and uname -v.
	Release string `json:"release"`
	Version string `json:"version"`
	// Banner is the line in /proc/version.
	Banner string `json:"banner"`
}

// FindKernel returns the kernel that the emulator of protocolName shows, or nil.
func FindKernel(description *persona.Persona, protocolName string) *Kernel {
	getValue := func(key string) string { return strings.TrimSpace(description.Services[protocolName][key]) }
	kernel := Kernel{Release: getValue("output uname -r"), Version: getValue("output uname -v"), Banner: getValue("file /proc/version")}
	if kernel.Release == "" {
		return nil
	}
	return &kernel
}
