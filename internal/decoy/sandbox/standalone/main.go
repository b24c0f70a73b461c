// Command standalone is the launcher and the guest without the rest of the
// product. The Makefile embeds it in decoysplice, because every guest would
// otherwise initialize hundreds of packages that it does not use.
package main

import (
	"log"

	_ "decoysplice/internal/decoy/sandbox/launcher" // init functions run both roles
)

func main() {
	log.Fatal("argv[0] names neither the launcher nor the guest")
}
