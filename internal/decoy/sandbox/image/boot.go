package image

import (
	"archive/tar"
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// bootModules are the kernel modules that a guest needs for its devices and its slots.
var bootModules = []string{"virtio_pci", "virtio_blk", "virtio_net", "ext4", "overlay", "fuse", "loop", "dummy"}

// kernelPath matches a kernel or a file of its modules. Its groups are the kernel's
// release in the first case, and the file's release and relative path in the second.
var kernelPath = regexp.MustCompile(`^/(?:boot/vmlinuz-(.+)|(?:usr/)?lib/modules/([^/]+)/(.+))$`)

// Boot holds the paths of the files from which a virtual machine runs an image.
type Boot struct {
	Kernel string
	// Modules lists each module after its dependencies.
	Modules []string
	// Disk is the image's layer as an ext4 file system.
	Disk string
}

// PrepareBoot builds what is missing of the image that Locate finds for
// imagePath. It needs no privilege. cacheDirectory is as in Cache.
func PrepareBoot(ctx context.Context, imagePath, cacheDirectory string) (boot Boot, err error) {
	archivePath, err := Locate(ctx, imagePath)
	if err != nil {
		return boot, err
	}
	boot.Disk, err = Cache{Directory: cacheDirectory, isForGuest: true}.PrepareBase(archivePath)
	if err != nil {
		return boot, err
	}
	directory := boot.Disk + ".boot"
	err = createOnce(directory, func(partialPath string) error { return extractKernel(archivePath, partialPath) })
	if err != nil {
		return boot, err
	}
	boot.Kernel = filepath.Join(directory, "vmlinuz")
	modules, err := os.ReadDir(filepath.Join(directory, "modules"))
	for _, module := range modules {
		boot.Modules = append(boot.Modules, filepath.Join(directory, "modules", module.Name()))
	}
	return boot, err
}

func extractKernel(archivePath, outputDirectory string) error {
	kernel, moduleFiles, err := readKernel(archivePath)
	if err != nil {
		return err
	}
	moduleDirectory := filepath.Join(outputDirectory, "modules")
	err = errors.Join(os.MkdirAll(moduleDirectory, 0o755), os.WriteFile(filepath.Join(outputDirectory, "vmlinuz"), kernel, 0o644))
	for index, name := range orderModules(string(moduleFiles["modules.dep"])) {
		outputPath := filepath.Join(moduleDirectory, fmt.Sprintf("%03d-%s", index, path.Base(name)))
		err = errors.Join(err, os.WriteFile(outputPath, moduleFiles[name], 0o644))
	}
	return err
}

// readKernel returns the last kernel of an archive, and the files of its modules by relative path.
func readKernel(archivePath string) (kernel []byte, moduleFiles map[string][]byte, err error) {
	file, err := os.Open(archivePath)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	input, err := decompress(bufio.NewReader(file))
	if err != nil {
		return nil, nil, err
	}
	defer input.Close()
	var release string
	reader, filesByRelease := tar.NewReader(input), map[string]map[string][]byte{}
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, nil, err
		}
		match := kernelPath.FindStringSubmatch(path.Clean("/" + header.Name))
		if match == nil || header.Typeflag != tar.TypeReg {
			continue
		}
		content, err := io.ReadAll(reader)
		switch {
		case err != nil:
			return nil, nil, err
		case match[1] != "":
			kernel, release = content, match[1]
		case filesByRelease[match[2]] == nil:
			filesByRelease[match[2]] = map[string][]byte{match[3]: content}
		default:
			filesByRelease[match[2]][match[3]] = content
		}
	}
	if filesByRelease[release] == nil {
		return nil, nil, fmt.Errorf("%s has no /boot/vmlinuz-* with modules, which a guest boots: add the package linux-image-cloud-amd64", archivePath)
	}
	return kernel, filesByRelease[release], nil
}

// orderModules returns the paths of bootModules and of their dependencies, from the
// content of modules.dep. That does not list a module that is built into the kernel.
func orderModules(dependencyTable string) (ordered []string) {
	for line := range strings.Lines(dependencyTable) {
		module, dependencies, _ := strings.Cut(line, ":")
		name, _, _ := strings.Cut(path.Base(module), ".")
		if !slices.Contains(bootModules, name) {
			continue
		}
		for _, required := range slices.Backward(strings.Fields(module + dependencies)) {
			if !slices.Contains(ordered, required) {
				ordered = append(ordered, required)
			}
		}
	}
	return ordered
}
