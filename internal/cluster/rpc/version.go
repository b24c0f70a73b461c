package rpc

import (
	"cmp"
	"fmt"
	"net/http"
)

// Requests and responses over TLS carry the version of the whole set of calls. A Unix
// socket needs none, so that a lab can be stopped by a later build.
const (
	versionHeader = "Decoysplice-Version"
	version       = "2"
)

func checkVersion(header http.Header) error {
	if actual := cmp.Or(header.Get(versionHeader), "1"); actual != version {
		return fmt.Errorf("control protocol version is %s, expected %s: all nodes and commands need the same release", actual, version)
	}
	return nil
}
