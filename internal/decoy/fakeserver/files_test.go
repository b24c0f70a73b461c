package fakeserver

import (
	"bufio"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"decoysplice/internal/base/testenv"
)

func TestRequestsGetOnlyTheOperatorsFiles(t *testing.T) {
	directory := t.TempDir()
	testenv.RequireNoError(t, os.CopyFS(directory, fstest.MapFS{
		"secret":                        {Data: []byte("secret")},
		"files/example.test/a b":        {Data: []byte("exact")},
		"files/example.test/a b?v=2":    {Data: []byte("query")},
		"files/example.test/index.html": {Data: []byte("index")},
		"files/example.test/link":       {Data: []byte("../../secret"), Mode: fs.ModeSymlink},
		"files/_/a b":                   {Data: []byte("any host")},
		"files/_/bins/x86":              {Data: []byte("nested")},
	}))
	for _, current := range []struct{ request, host, expected string }{
		{"GET /a%20b", "Example.Test.:80", "exact"},
		{"GET /a%20b?v=1", "example.test", "exact"},
		{"GET /a%20b?v=2", "example.test", "query"},
		{"GET http://example.test", "other.example.test", "index"},
		{"GET /a%20b", "192.0.2.1", "any host"},
		{"GET //bins/x86", "example.test", "nested"},
		{"HEAD /a%20b", "example.test", ""},
		{"GET /bins", "example.test", ""},
		{"GET /link", "example.test", ""},
		{"GET /../../secret", "example.test", ""},
		{"GET /secret", "../", ""},
	} {
		var output strings.Builder
		input := strings.NewReader(current.request + " HTTP/1.1\r\nHost: " + current.host + "\r\n\r\n")
		Connection{Output: &output, Directory: filepath.Join(directory, "files"), Report: func(string, string) {}}.serveHTTP(bufio.NewReader(input), "http")
		if !strings.HasSuffix(output.String(), "\r\n\r\n"+current.expected) {
			t.Errorf("%s on %s got %q, expected the body %q", current.request, current.host, &output, current.expected)
		}
	}
}
