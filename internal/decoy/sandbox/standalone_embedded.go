//go:build embedguest

package sandbox

import _ "embed"

// standaloneExecutable is the output of building ./standalone.
//
//go:embed standalone/standalone.bin
var standaloneExecutable string
