package full

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/filelock"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/decoy/sandbox/image"
)

// openTemplate returns the image of a server's initial state, and creates it
// if directory has none for this build of the server and this script.
func openTemplate(directory string, server *installedDaemon, options sandbox.Options) (image.Image, error) {
	if directory == "" {
		userDirectory, err := os.UserCacheDir()
		if err != nil {
			return image.Image{}, fmt.Errorf("choose a template cache directory: %w", err)
		}
		directory = filepath.Join(userDirectory, "decoysplice")
	}
	program, err := os.Stat(server.program)
	if err != nil {
		return image.Image{}, err
	}
	command := server.buildCommand(server.templateScript)
	version := sha256.Sum256(fmt.Appendln(nil, server.program, program.Size(), program.ModTime().Unix(),
		command.Script, image.ResolveAccount(command.User)))
	path := filepath.Join(directory, fmt.Sprintf("%s-%x.tar", program.Name(), version[:8]))

	if err := os.MkdirAll(directory, 0o700); err != nil {
		return image.Image{}, err
	}
	lock, err := filelock.Acquire(path+".lock", unix.LOCK_EX)
	if err != nil {
		return image.Image{}, err
	}
	defer lock.Close()
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := createTemplate(path, command, options); err != nil {
			return image.Image{}, fmt.Errorf("create template %s: %w", path, err)
		}
	}
	archive, err := os.Open(path)
	if err != nil {
		return image.Image{}, err
	}
	return image.New(archive)
}

// createTemplate runs command in a sandbox of its own, so that the template has
// the paths and accounts of a slot and nothing of the host's.
func createTemplate(path string, command sandbox.Command, options sandbox.Options) error {
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	box, err := sandbox.Start(ctx, options)
	if err != nil {
		return err
	}
	defer box.Close()
	archive, err := os.Create(path + ".partial")
	if err != nil {
		return err
	}
	defer archive.Close()
	if err := errors.Join(box.Run(ctx, command, archive), archive.Sync()); err != nil {
		return err
	}
	return os.Rename(archive.Name(), path)
}
