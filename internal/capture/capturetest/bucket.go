package capturetest

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"decoysplice/internal/cluster/config"
)

// Bucket is an S3 service in memory.
type Bucket struct {
	Settings config.Archive
	// RefusesRequests answers every request with an error.
	RefusesRequests atomic.Bool
	// DropsWrites acknowledges uploads without storing them.
	DropsWrites atomic.Bool
	// ErrorCodes maps the base name of an object to the S3 error that its downloads get.
	ErrorCodes sync.Map
	// FailureCount counts the refused and dropped requests.
	FailureCount atomic.Int64

	backend *s3mem.Backend
}

// StartBucket starts a bucket that stops when the test ends. A nil listener
// selects a loopback socket.
func StartBucket(t testing.TB, listener net.Listener) *Bucket {
	bucket := &Bucket{Settings: config.Archive{Region: "test", Bucket: "captures", Prefix: "lab", CredentialsFile: filepath.Join(t.TempDir(), "credentials")}}
	if err := os.WriteFile(bucket.Settings.CredentialsFile, []byte("[default]\naws_access_key_id = test-id\naws_secret_access_key = test-key\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	bucket.backend = s3mem.New()
	if err := bucket.backend.CreateBucket(bucket.Settings.Bucket); err != nil {
		t.Fatal(err)
	}
	service := gofakes3.New(bucket.backend).Server()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch code, hasCode := bucket.ErrorCodes.Load(path.Base(request.URL.Path)); {
		case hasCode && request.Method == http.MethodGet:
			writer.WriteHeader(http.StatusForbidden)
			fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
		case bucket.RefusesRequests.Load() || !strings.Contains(request.Header.Get("Authorization"), "test-id"):
			bucket.FailureCount.Add(1)
			writer.WriteHeader(http.StatusForbidden)
		case bucket.DropsWrites.Load() && request.Method == http.MethodPut:
			bucket.FailureCount.Add(1)
			_, _ = io.Copy(io.Discard, request.Body) // The upload is lost in either case.
		default:
			service.ServeHTTP(writer, request)
		}
	}))
	if listener != nil {
		server.Listener.Close()
		server.Listener = listener
	}
	server.Start()
	t.Cleanup(server.Close)
	bucket.Settings.Endpoint = server.URL
	return bucket
}

// DeleteObjects empties the bucket, as a lifecycle rule does.
func (b *Bucket) DeleteObjects() error {
	listing, err := b.backend.ListBucket(b.Settings.Bucket, nil, gofakes3.ListBucketPage{})
	if err != nil {
		return err
	}
	for _, object := range listing.Contents {
		if _, err := b.backend.DeleteObject(b.Settings.Bucket, object.Key); err != nil {
			return err
		}
	}
	return nil
}
