package vfs

import "strings"

// mount is a writable file system of a slot. Its limits are somewhat below the
// slot's, so that only the full machine ever reports ENOSPC.
type mount struct {
	prefix         string
	sizeLimit      int64
	nodeCountLimit int
}

// mounts has the longest prefix first.
var mounts = []mount{{"/dev/shm/", 60 << 20, 4000}, {"/dev/", 0, 0}, {"/run/", 48 << 20, 3000}, {"/", 1000 << 20, createdNodeLimit}}

// findMount returns the file system that holds the entries of directory.
func findMount(directory *Node) (found mount) {
	path := directory.GetPath().Data + "/"
	for _, found = range mounts {
		if strings.HasPrefix(path, found.prefix) {
			break
		}
	}
	return found
}
