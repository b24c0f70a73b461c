package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	memoryController, pidsController, cpuController = "memory", "pids", "cpu"
	// hostGroupName is the leaf for this process. In version 2, a cgroup that
	// distributes resources to its children can have no process itself.
	hostGroupName = "decoysplice-host"
)

var controllerNames = []string{memoryController, pidsController, cpuController}

// parent is this process's own cgroup in one hierarchy.
type parent struct {
	directory   string
	version     int
	controllers []string
}

// findParents returns the writable cgroups of this process that have any of controllerNames, or version 2 and so a freezer.
func findParents() (parents []parent, err error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	memberships, membershipErr := self.Cgroups()
	mounts, mountErr := self.MountInfo()
	if err := errors.Join(membershipErr, mountErr); err != nil {
		return nil, err
	}
	for _, membership := range memberships {
		found := parent{directory: findDirectory(membership, mounts), version: 1, controllers: membership.Controllers}
		if found.directory == "" || unix.Access(found.directory, unix.W_OK) != nil {
			continue
		}
		if membership.HierarchyID == 0 {
			found.version, found.controllers = 2, strings.Fields(readValue(found.directory, "cgroup.controllers"))
		}
		found.controllers = slices.DeleteFunc(found.controllers, func(name string) bool { return !slices.Contains(controllerNames, name) })
		if len(found.controllers) > 0 || found.version == 2 {
			parents = append(parents, found)
		}
	}
	return parents, nil
}

// findDirectory returns "" if no mount shows the cgroup.
func findDirectory(membership procfs.Cgroup, mounts []*procfs.MountInfo) string {
	for _, mount := range mounts {
		isMatch := mount.FSType == "cgroup2"
		if membership.HierarchyID != 0 {
			isMatch = mount.FSType == "cgroup" && slices.ContainsFunc(membership.Controllers, func(name string) bool {
				_, hasController := mount.SuperOptions[name]
				return hasController
			})
		}
		if relative, err := filepath.Rel(mount.Root, membership.Path); isMatch && err == nil && filepath.IsLocal(relative) && !strings.HasPrefix(membership.Path, "/..") {
			return filepath.Join(mount.MountPoint, relative)
		}
	}
	return ""
}

// enableControllers lets the children of p have limits. It moves no other process than this one.
func (p parent) enableControllers() error {
	if p.version == 1 || len(p.controllers) == 0 {
		return nil
	}
	if isRoot := readValue(p.directory, "cgroup.type") == ""; !isRoot {
		if members := strings.Fields(readValue(p.directory, "cgroup.procs")); !slices.Equal(members, []string{strconv.Itoa(os.Getpid())}) {
			return fmt.Errorf("the cgroup %s has %d processes, expected only this one", p.directory, len(members))
		}
		leaf := filepath.Join(p.directory, hostGroupName)
		if err := errors.Join(os.MkdirAll(leaf, 0o755), writeValue(leaf, "cgroup.procs", os.Getpid())); err != nil {
			return err
		}
	}
	return writeValue(p.directory, "cgroup.subtree_control", "+"+strings.Join(p.controllers, " +"))
}

// readValue returns "" after an error.
func readValue(directory, name string) string {
	content, _ := os.ReadFile(filepath.Join(directory, name))
	return strings.TrimSpace(string(content))
}

// writeValue repeats after EINTR, which a pending signal causes in memory.limit_in_bytes.
func writeValue(directory, name string, value any) error {
	path := filepath.Join(directory, name)
	descriptor, err := unix.Open(path, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			_, err = unix.Write(descriptor, fmt.Append(nil, value))
		}
		unix.Close(descriptor)
	}
	if err != nil {
		return fmt.Errorf("write %v to %s: %w", value, path, err)
	}
	return nil
}
