package fakeserver

import (
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"syscall"
)

const (
	// anyHostName is the subdirectory of Connection.Directory that applies to all hosts.
	anyHostName = "_"
	indexName   = "index.html"
)

// listFileNames returns the names that can hold the content of request, the most specific first.
func listFileNames(request *http.Request) (names []string) {
	filePath := path.Clean("/" + request.URL.Path)
	if filePath == "/" || strings.HasSuffix(request.URL.Path, "/") {
		filePath = path.Join(filePath, indexName)
	}
	hostName := strings.TrimRight(strings.ToLower((&url.URL{Host: request.Host}).Hostname()), ".")
	for _, directory := range []string{hostName, anyHostName} {
		if request.URL.RawQuery != "" {
			names = append(names, directory+filePath+"?"+strings.ReplaceAll(request.URL.RawQuery, "/", "%2F"))
		}
		names = append(names, directory+filePath)
	}
	return names
}

// openFile returns the operator's file for request, or nil. No name or symbolic
// link can lead out of directory.
func openFile(directory string, request *http.Request) (*os.File, fs.FileInfo) {
	for _, name := range listFileNames(request) {
		file, err := os.OpenInRoot(directory, name)
		if errors.Is(err, syscall.EACCES) {
			slog.Warn("the sinkhole cannot read a file", "directory", directory, "error", err)
		}
		if err != nil {
			continue
		}
		info, err := file.Stat()
		if err == nil && info.Mode().IsRegular() {
			return file, info
		}
		file.Close()
	}
	return nil, nil
}
