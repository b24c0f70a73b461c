package shell

import "regexp"

var downloadCommand = regexp.MustCompile(`^scp( -\w+)* -\w*f `)

// IsDownloadCommand reports whether command is the server side of an scp
// download, whose stdout a decoy must mark Opaque.
func IsDownloadCommand(command []byte) bool { return downloadCommand.Match(command) }
