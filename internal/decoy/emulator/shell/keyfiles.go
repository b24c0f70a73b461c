package shell

import (
	"os"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/protocol"
)

// listKeyFiles returns the files that sshd reads for user with its default settings.
func (s *session) listKeyFiles(user string) (files []protocol.KeyFile) {
	remainingSize := 128 << 10 // It keeps the answer within one message, also after its escaping.
	account, exists := s.system.FindAccount(user)
	// This is StrictModes. Debian lets the user's own group write.
	isSafe := func(path string) bool {
		node, err := s.system.FileSystem.Stat(nil, path)
		return err == nil && (node.UID == 0 || node.UID == account.UID) && node.Mode&0o002 == 0 && (node.Mode&0o020 == 0 || node.GID == account.GID)
	}
	for _, name := range []string{"authorized_keys", "authorized_keys2"} {
		path := account.Home + "/.ssh/" + name
		if !exists || !isSafe(account.Home) || !isSafe(account.Home+"/.ssh") || !isSafe(path) {
			continue
		}
		if file, err := s.system.FileSystem.Open(nil, text.New(path), os.O_RDONLY, 0); err == nil {
			keys, _ := file.ReadAt(0, remainingSize) // A directory has no keys.
			remainingSize -= len(keys.Data)
			files = append(files, protocol.KeyFile{Path: path, Content: keys.Data})
		}
	}
	return files
}
