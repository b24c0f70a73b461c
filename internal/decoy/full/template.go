package full

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"regexp"

	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/decoy/sandbox/image"
	"decoysplice/internal/protocol"
)

func openBaseLayer(imagePath string, cache image.Cache) (*sandbox.Layer, error) {
	archivePath, err := image.Locate(context.Background(), imagePath)
	if err != nil {
		return nil, err
	}
	path, err := cache.PrepareBase(archivePath)
	if err != nil {
		return nil, err
	}
	return sandbox.OpenLayer(path)
}

// PrepareDefaultImage builds and unpacks the default image if necessary. A caller uses
// it where a machine would later lack the network or the time for that.
func PrepareDefaultImage(ctx context.Context) error {
	archivePath, err := image.Locate(ctx, "")
	if err == nil {
		_, err = image.Cache{IsPrivileged: sandbox.HasIDRanges()}.PrepareBase(archivePath)
	}
	return err
}

var sshVersion = regexp.MustCompile(`OpenSSH_\d[\w.]+ [\w.+-]+`)

// readSSHBanner returns the banner of the image's sshd.
func readSSHBanner(files fs.FS) string {
	program, _ := fs.ReadFile(files, "usr/sbin/sshd") // an image need not have it
	version := sshVersion.Find(program)
	if version == nil {
		version = []byte("OpenSSH_9.2p1")
	}
	return fmt.Sprintf("SSH-2.0-%s\r\n", version)
}

// openTemplate returns the layer with a server's initial state, and creates it if
// cache has none for this image and this script.
func openTemplate(cache image.Cache, server *installedDaemon, options sandbox.Options) (*sandbox.Layer, error) {
	command := server.buildCommand(server.templateScript)
	base, parents := options.Layers[0], []string{"lost+found", "var", "var/lib"} // Those of the layer cover the image's.
	path, err := cache.PrepareLayer(server.user, fmt.Sprint(base.GetPath(), parents, command.Script), func(output io.Writer) error {
		if err := writeDirectoryHeaders(output, base.Files, parents...); err != nil {
			return err
		}
		return writeTemplate(output, command, options)
	})
	if err != nil {
		return nil, err
	}
	return sandbox.OpenLayer(path)
}

// writeDirectoryHeaders begins a tar archive with those directories that files has.
func writeDirectoryHeaders(output io.Writer, files fs.FS, directories ...string) error {
	archive := tar.NewWriter(output)
	for _, directory := range directories {
		info, err := fs.Stat(files, directory)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err == nil {
			err = archive.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: directory + "/", Mode: int64(info.Mode().Perm()), ModTime: info.ModTime()})
		}
		if err != nil {
			return err
		}
	}
	return archive.Flush()
}

// restoreDirectoryTime gives templateDirectory the image's time, which a listing of its parent may have shown.
func (d *installedDaemon) restoreDirectoryTime(ctx context.Context, box *sandbox.Sandbox) {
	info, err := fs.Stat(getBaseLayer(box.ListLayers()).Files, d.templateDirectory)
	if err != nil {
		return // The server has no template, or the image has shown no time.
	}
	script := fmt.Sprintf("touch -m --date=@%d /%s", info.ModTime().Unix(), d.templateDirectory)
	if err := box.Run(ctx, sandbox.Command{Script: script, User: d.user, ImagePrograms: []string{imageShell, "/usr/bin/touch"}}, nil); err != nil {
		slog.Debug("a data directory shows the time of its server's start", "program", d.program, "error", err)
	}
}

// writeTemplate runs command in a sandbox of its own, so that the template has
// the paths and accounts of a slot and nothing of the host's.
func writeTemplate(output io.Writer, command sandbox.Command, options sandbox.Options) error {
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	box, err := sandbox.Start(ctx, options)
	if err != nil {
		return err
	}
	defer box.Close()
	archive, err := os.CreateTemp("", "template")
	if err != nil {
		return err
	}
	defer os.Remove(archive.Name())
	defer archive.Close()
	if err := runBeforeBinding(ctx, box, command, archive); err != nil {
		return err
	}
	_, err = io.Copy(output, io.NewSectionReader(archive, 0, math.MaxInt64))
	return err
}

// bindProvisionally gives box the identity that a server needs to start.
func bindProvisionally(box *sandbox.Sandbox) error {
	return box.Bind(protocol.Binding{Hostname: "localhost"}, sandbox.NetworkHooks{})
}

func runBeforeBinding(ctx context.Context, box *sandbox.Sandbox, command sandbox.Command, stdout *os.File) error {
	if err := bindProvisionally(box); err != nil {
		return err
	}
	defer sandbox.WaitForFileClock()
	return box.Run(ctx, command, stdout)
}
