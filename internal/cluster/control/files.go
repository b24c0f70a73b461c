package control

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"unicode/utf8"

	"decoysplice/internal/cluster/config"
)

// listDistributedPaths returns the persona and field files in an order that is the
// same on all nodes. The paths themselves are not.
func listDistributedPaths(deployment *config.Deployment) (paths []string) {
	for _, name := range slices.Sorted(maps.Keys(deployment.Personas)) {
		paths = append(paths, deployment.Personas[name])
	}
	return append(paths, deployment.Fields...)
}

// PackFiles returns Settings.Files for the local files that deployment names.
func PackFiles(deployment *config.Deployment) ([]byte, error) {
	var contents []string
	for _, path := range listDistributedPaths(deployment) {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if !utf8.Valid(content) {
			return nil, fmt.Errorf("%s is not UTF-8", path)
		}
		contents = append(contents, string(content))
	}
	encoded, err := json.Marshal(contents)
	return compressBytes(encoded), err
}

// OpenFiles returns the function that reads the persona and field files of
// deployment, which must be the inventory of s.
func (s Settings) OpenFiles(deployment *config.Deployment) (readFile func(path string) ([]byte, error), err error) {
	if s.Files == nil {
		return os.ReadFile, nil
	}
	var contents []string
	decompressor, err := openCompressed(s.Files)
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(&contents)
	}
	if err != nil {
		return nil, fmt.Errorf("unpack at most %d bytes of persona and field files: %w", maxUnpackedSize, err)
	}
	paths := listDistributedPaths(deployment)
	if len(contents) != len(paths) {
		return nil, fmt.Errorf("the settings have %d persona and field files, expected %d", len(contents), len(paths))
	}
	return func(path string) ([]byte, error) {
		if index := slices.Index(paths, path); index >= 0 {
			return []byte(contents[index]), nil
		}
		return nil, &os.PathError{Op: "read", Path: path, Err: os.ErrNotExist}
	}, nil
}
