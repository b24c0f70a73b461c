//go:build !amd64 && !arm64

package guest

import "golang.org/x/sys/unix"

func cloneAndExit(*cloneArguments, uintptr) int { return -int(unix.ENOSYS) }
